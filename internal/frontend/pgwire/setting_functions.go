package pgwire

import "github.com/domicile-db/domicile/internal/base/sqlerr"

// GetSetting implements gateway.SettingAccess.
func (c *connection) GetSetting(name string) (string, error) {
	index, err := findSetting(name)
	if err != nil {
		return "", err
	}
	if index == idempotencyKeyIndex || index == sessionTokenIndex {
		// The result may be logged, which the key must not be. The token changes while a statement runs.
		return "", sqlerr.NewUnsupported("current_setting of %q", name).WithHint("Use SHOW.")
	}
	return c.settings.getValue(index), nil
}

// ChangeSetting implements gateway.SettingAccess.
func (c *connection) ChangeSetting(name, text string, isLocal bool) error {
	switch getSettingIndex(name) {
	case idempotencyKeyIndex, sessionTokenIndex, roleIndex, readOnlyIndex, readModeIndex:
		// The call in progress has already applied these.
		return sqlerr.NewUnsupported("set_config of %q", name).WithHint("Use SET.")
	}
	return c.assignSetting(assignment{name, text}, isLocal)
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
