package eval

import (
	"encoding/binary"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// GatewayCall is one call of a function whose result or effect belongs to the client's session, such
// as nextval or pg_sleep.
type GatewayCall struct {
	Function string
	// Number counts the transaction's calls. A replay thus makes the same calls as its dry run, or only the first ones.
	Number int
	// Sequence is set for a function on a sequence.
	Sequence  *catalog.Sequence
	Arguments []value.Value
	// Measurement is set for MeasurementFunction. Unlike Arguments, it may differ in a replay.
	Measurement value.Value
	// ReduceResult, if set, removes what the caller does not need from a result that may be logged.
	ReduceResult func(value.Value) value.Value
	// Catalog, MayBeReplayed and Order are set by CallGateway.
	Catalog       *catalog.Catalog
	MayBeReplayed bool
	Order         catalog.StatementOrder
	// IsFill is set if the statement at Order has left the call to be made later, for an existing row.
	IsFill bool
}

// ListInputs returns the values that identify call among those of its function.
func (call *GatewayCall) ListInputs() []value.Value {
	inputs := append(make([]value.Value, 0, 2+len(call.Arguments)), value.NewInt(int64(call.Number)))
	if call.Sequence != nil {
		inputs = append(inputs, value.NewInt(call.Sequence.CounterID))
	}
	return append(inputs, call.Arguments...)
}

// CallGateway has the gateway perform call. The result is public: a replay takes it from the memo.
func (c *Context) CallGateway(call GatewayCall) (value.Value, error) {
	if c.probeDepth > 0 {
		return value.Null, sqlerr.NewUnsupported("%s in a branch that is not taken", call.Function)
	}
	if (c.IsPastRowLimit || c.Portal.IsCursor) && call.Function != "current_setting" && call.Function != "pg_sleep" {
		return value.Null, newUnfetchedRowError("calling " + call.Function)
	}
	c.GatewayCallCount++
	call.Number, call.Catalog, call.MayBeReplayed = c.GatewayCallCount, c.Catalog, c.Mode == Reconnaissance
	call.Order, call.IsFill = c.GetStatementOrder(), c.PendingEnvironment != nil
	site, inputs := NewSite(call.Function), call.ListInputs()
	if call.MayBeReplayed {
		// The result also depends on the earlier calls of this attempt, so that of another attempt is not valid.
		delete(c.Oracle.memo, string(c.appendMemoKey(nil, site, inputs)))
	}
	return c.Compute(site, inputs, func() (Outcome, error) {
		if c.RunAtGateway == nil {
			return Outcome{}, sqlerr.NewUnsupported("%s outside a session", call.Function)
		}
		result, err := c.RunAtGateway(&call)
		if call.ReduceResult != nil && call.MayBeReplayed && err == nil {
			result = call.ReduceResult(result)
		}
		if call.Function == "current_setting" && call.MayBeReplayed && err == nil {
			c.Oracle.addSettingValue(result)
		}
		return Outcome{Disclosed: result}, err
	})
}

// ComputeInLastDryRun is Compute without inputs, except that every dry run calls run again.
func (c *Context) ComputeInLastDryRun(site Site, run func() (Outcome, error)) (value.Value, error) {
	if c.Mode == Reconnaissance {
		delete(c.Oracle.memo, string(c.appendMemoKey(nil, site, nil)))
	}
	return c.Compute(site, nil, run)
}

// SettingCache holds the first outcome of current_setting for each name and missing_ok.
type SettingCache map[settingQuery]settingOutcome

type settingQuery struct {
	name       string
	isOptional bool
}

type settingOutcome struct {
	result value.Value
	err    error
}

// ReadSetting returns the result of current_setting for arguments, from c.CachedSettings if that has it.
func (c *Context) ReadSetting(arguments []value.Value) (value.Value, error) {
	query := settingQuery{arguments[0].GetText(), len(arguments) == 2 && arguments[1].GetBool()}
	outcome, isCached := c.CachedSettings[query]
	if !isCached || c.probeDepth > 0 {
		outcome.result, outcome.err = c.CallGateway(GatewayCall{Function: "current_setting", Arguments: arguments})
	}
	if c.CachedSettings != nil && c.probeDepth == 0 {
		c.CachedSettings[query] = outcome
	}
	return outcome.result, outcome.err
}

func (o *Oracle) addSettingValue(result value.Value) {
	if o.settingValues == nil {
		o.settingValues = map[value.Value]bool{}
	}
	o.settingValues[result] = true
}

// ListSettingValues returns the distinct results of current_setting in the memo, in no order.
func (o *Oracle) ListSettingValues() []value.Value { return slices.Collect(maps.Keys(o.settingValues)) }

// CreateRowID returns the key of a new row of a table without a primary key: the transaction's start
// time, a counter and 48 random bits. Rows thus sort in about the order of their insertion.
func (c *Context) CreateRowID() value.Value {
	var id [16]byte
	c.RowIDCount++
	binary.BigEndian.PutUint64(id[8:], c.Random.Uint64())
	binary.BigEndian.PutUint32(id[6:], uint32(c.RowIDCount))
	binary.BigEndian.PutUint64(id[:], uint64(c.Now)<<8|uint64(id[7]))
	return value.NewUUID(id)
}
