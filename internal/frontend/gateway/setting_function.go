package gateway

import (
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/frontend/functionlog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// SettingAccess is the protocol layer's SHOW and SET. A session calls it from within Execute.
type SettingAccess interface {
	GetSetting(name string) (string, error)
	ChangeSetting(name, text string, isLocal bool) error
	// SaveSettings returns a function that restores the current settings.
	SaveSettings() (restore func())
}

// getSetting implements sql.Environment.GetSetting. It returns "" for an unknown name, and outside a client's session.
func (f *functionRunner) getSetting(name string) (text string) {
	if access := f.settings.Access; access != nil {
		text, _ = access.GetSetting(name)
	}
	return text
}

// runSettingFunction runs current_setting or set_config.
func (f *functionRunner) runSettingFunction(call *eval.GatewayCall, logged *functionlog.Call) (value.Value, error) {
	access, name := f.settings.Access, call.Arguments[0].GetText()
	if access == nil {
		return value.Null, sqlerr.NewUnsupported("%s of %q outside a client's session", call.Function, name)
	}
	if call.Function == "set_config" {
		if effects := f.effects; effects.restoreSettings == nil {
			effects.restoreSettings = access.SaveSettings()
		}
		undo := access.SaveSettings()
		if err := access.ChangeSetting(name, call.Arguments[1].GetText(), call.Arguments[2].GetBool()); err != nil {
			return value.Null, err
		}
		f.hasChangedTimeout = f.hasChangedTimeout || strings.EqualFold(name, "statement_timeout")
		logged.Apply, logged.UndoSetting = access.SaveSettings(), undo
	}
	text, err := access.GetSetting(name)
	if isOptional := len(call.Arguments) == 2 && call.Arguments[1].GetBool(); isOptional && sqlerr.HasCode(err, sqlerr.UndefinedObject) {
		return value.Null, nil
	}
	return value.NewText(text), err
}

// rollBackSettings runs eval.SettingRollbackFunction.
func (f *functionRunner) rollBackSettings(changeCount int, logged *functionlog.Call) {
	for _, call := range slices.Backward(f.effects.Calls) {
		if call.UndoSetting == nil {
			continue
		}
		if changeCount--; changeCount == 0 {
			logged.Apply = call.UndoSetting
			return
		}
	}
}
