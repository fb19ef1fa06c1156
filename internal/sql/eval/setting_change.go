package eval

import (
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/sql/value"
)

// The names of the GatewayCalls that accompany set_config from cluster version 5 on.
const (
	// TimeZoneFunction returns the session's Context.TimeZone, as an argument of value.LoadTimeZone.
	TimeZoneFunction = "current time zone"
	// SettingRollbackFunction undoes as many of the last successful calls of set_config as its argument says.
	SettingRollbackFunction = "rollback of set_config"
)

// IsTimeZoneSetting reports whether the named setting is part of Context.TimeZone.
func IsTimeZoneSetting(name string) bool {
	return strings.EqualFold(name, "timezone") || strings.EqualFold(name, "intervalstyle")
}

// ChangeSetting implements set_config. A new time zone applies to the rest of the statement.
func (c *Context) ChangeSetting(name string, arguments []value.Value) (value.Value, error) {
	result, err := c.CallGateway(GatewayCall{Function: name, Arguments: arguments})
	if err != nil || c.ClusterVersion < 5 {
		return result, err
	}
	if c.SettingChangeCount++; IsTimeZoneSetting(arguments[0].GetText()) {
		var zoneName value.Value
		if zoneName, err = c.CallGateway(GatewayCall{Function: TimeZoneFunction}); err == nil {
			c.TimeZone, err = value.LoadTimeZone(zoneName.GetText())
		}
	}
	return result, err
}

// SettingMark is the state of the settings at the start of a block with an EXCEPTION clause.
type SettingMark struct {
	changeCount int
	zone        *time.Location
}

// MarkSettings returns the argument of RollBackSettings.
func (c *Context) MarkSettings() SettingMark { return SettingMark{c.SettingChangeCount, c.TimeZone} }

// RollBackSettings undoes the calls of set_config since mark.
func (c *Context) RollBackSettings(mark SettingMark) (err error) {
	if count := c.SettingChangeCount - mark.changeCount; count > 0 {
		c.TimeZone = mark.zone
		_, err = c.CallGateway(GatewayCall{Function: SettingRollbackFunction, Arguments: []value.Value{value.NewInt(int64(count))}})
	}
	return err
}
