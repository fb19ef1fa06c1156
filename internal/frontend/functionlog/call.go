// Package functionlog records a session's calls of the functions that run at the gateway, such as nextval and set_config, so
// that a repeated attempt can reuse, undo or verify them.
package functionlog

import (
	"encoding/json"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Kind says how the calls of a function of eval.GatewayCall behave across attempts.
type Kind uint8

const (
	// Draw is nextval. A later attempt takes the values that a discarded one has reserved.
	Draw Kind = iota
	// DrawQuery is currval or lastval.
	DrawQuery
	// SettingQuery is current_setting.
	SettingQuery
	// Unrepeated changes nothing in the session, and a later attempt takes its result.
	Unrepeated
	// Effect changes a sequence's position, a setting or a lock.
	Effect
	// Irreversible has its effect at once, and a later attempt takes its result.
	Irreversible
)

// Call is one call of such a function.
type Call struct {
	// Key encodes the function and its arguments.
	Key     string
	Kind    Kind
	Result  value.Value
	Failure error
	// OtherCallCount counts the calls up to this one that are neither a Draw nor a DrawQuery.
	OtherCallCount int32
	// IsReusable means that an equal call of a later attempt should return Result and Failure.
	IsReusable bool
	// Apply makes the call's change to the session's memory. It is nil if there is none.
	Apply func()
	// UndoSetting is set for a successful set_config, and returns to the settings before it.
	UndoSetting func()
}

// NewCall returns the log entry of call, without its result.
func NewCall(call *eval.GatewayCall) Call {
	key := codec.Writer(call.Function)
	for _, input := range call.ListInputs()[1:] {
		input.Encode(&key)
	}
	logged := Call{Key: string(key), Kind: Effect}
	switch call.Function {
	case "nextval":
		logged.Kind = Draw
	case "currval", "lastval":
		logged.Kind = DrawQuery
	case "current_setting", eval.TimeZoneFunction:
		logged.Kind = SettingQuery
	case "pg_sleep", pgcatalog.SizeFunction, pgcatalog.StatisticsFunction, pgcatalog.ProcessIDFunction, pgcatalog.ListSlotsFunction, eval.MeasurementFunction:
		logged.Kind = Unrepeated
	}
	if isIrreversible(call) {
		logged.Kind = Irreversible
	}
	return logged
}

// isIrreversible reports whether call changes a slot, a backup, another session or the statistics.
func isIrreversible(call *eval.GatewayCall) bool {
	if call.Function == pgcatalog.StatisticsFunction {
		var request pgcatalog.StatisticsRequest
		return json.Unmarshal([]byte(call.Arguments[0].GetText()), &request) != nil || request.HasEffect()
	}
	return call.Function == pgcatalog.CreateSlotFunction || call.Function == pgcatalog.DropSlotFunction || call.Function == sql.BackupFunction
}
