package pgwire

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// GetSetting implements gateway.SettingAccess.
func (c *connection) GetSetting(name string) (string, error) { return c.settings.GetSetting(name) }

// GetSetting returns the result of current_setting.
func (s *settingStore) GetSetting(name string) (string, error) {
	index, err := findSetting(name)
	if err != nil {
		return "", err
	}
	if index == idempotencyKeyIndex || index == sessionTokenIndex {
		// The result may be logged, which the key must not be. The token changes while a statement runs.
		return "", sqlerr.NewUnsupported("current_setting of %q", name).WithHint("Use SHOW.")
	}
	return s.getValue(index), nil
}

// ChangeSetting implements gateway.SettingAccess.
func (c *connection) ChangeSetting(name, text string, isLocal bool) error {
	switch getSettingIndex(name) {
	case idempotencyKeyIndex, sessionTokenIndex, roleIndex, readOnlyIndex, readModeIndex:
		// The call in progress has already applied these.
		return sqlerr.NewUnsupported("set_config of %q", name).WithHint("Use SET.")
	}
	zoneName, restore := c.settings.effective.TimeZone.String(), c.SaveSettings()
	err := c.assignSetting(assignment{name, text}, isLocal)
	if err == nil && c.settings.effective.TimeZone.String() != zoneName {
		if err = c.checkTimeZoneChange(name); err != nil {
			restore()
		}
	}
	return err
}

// SaveSettings implements gateway.SettingAccess.
func (c *connection) SaveSettings() (restore func()) {
	s := &c.settings
	current, onCommit := s.current, s.onCommit
	return func() {
		s.current, s.onCommit = current, onCommit
		s.deriveEffectiveSettings()
	}
}

// segmentAccess is the gateway.SettingAccess of a segment, in which closeSegment has found no set_config.
type segmentAccess struct{ *settingStore }

func (segmentAccess) ChangeSetting(name, _ string, _ bool) error {
	return sqlerr.NewUnsupported("set_config of %q through a definition that has changed, in a request that also has a session statement", name)
}

func (segmentAccess) SaveSettings() (restore func()) { return func() {} }

// mayChangeSettings is for calls that cannot be compiled yet. It is false only if set_config occurs neither in their
// texts nor in a routine, a view or a column default.
func (c *connection) mayChangeSettings(calls []gateway.Call) bool {
	hasCall := func(text string) bool { return strings.Contains(strings.ToLower(text), "set_config") }
	definitions, err := c.server.LoadCatalog()
	return err != nil ||
		slices.ContainsFunc(calls, func(call gateway.Call) bool {
			return !call.Statement.Parsed.IsCopyRow && hasCall(call.Statement.Parsed.Text)
		}) ||
		slices.ContainsFunc(definitions.ListRoutines(), func(routine *catalog.Routine) bool { return hasCall(routine.Body) }) ||
		slices.ContainsFunc(definitions.ListObjects(catalog.ViewObject), func(object *catalog.Object) bool { return hasCall(object.View.Query) }) ||
		slices.ContainsFunc(definitions.ListTables(), func(table *catalog.Table) bool {
			return slices.ContainsFunc(table.Columns, func(column catalog.Column) bool { return hasCall(column.Default) })
		})
}
