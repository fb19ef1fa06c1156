package plan

import (
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// sessionFunction is one overload of a volatile, strict function that needs the eval.Context.
type sessionFunction struct {
	result     value.Kind
	parameters []value.Kind
	run        func(c *eval.Context, name string, arguments []value.Value) (value.Value, error)
}

var sessionFunctions = func() map[string][]sessionFunction {
	functions := map[string][]sessionFunction{
		"nextval": {{value.Int8, []value.Kind{value.Text}, callOnSequence}},
		"currval": {{value.Int8, []value.Kind{value.Text}, callOnSequence}},
		"setval": {
			{value.Int8, []value.Kind{value.Text, value.Int8}, callOnSequence},
			{value.Int8, []value.Kind{value.Text, value.Int8, value.Bool}, callOnSequence},
		},
		"set_config":             {{value.Text, []value.Kind{value.Text, value.Text, value.Bool}, (*eval.Context).ChangeSetting}},
		"lastval":                {{value.Int8, nil, callOnLastSequence}},
		"pg_get_serial_sequence": {{value.Text, []value.Kind{value.Text, value.Text}, findSerialSequence}},
		"pg_sleep":               {{value.Void, []value.Kind{value.Float8}, callGateway}},
		"pg_advisory_unlock_all": {{value.Void, nil, callGateway}},
	}
	for name, result := range map[string]value.Kind{
		"pg_advisory_lock": value.Void, "pg_advisory_xact_lock": value.Void,
		"pg_try_advisory_lock": value.Bool, "pg_try_advisory_xact_lock": value.Bool, "pg_advisory_unlock": value.Bool,
	} {
		functions[name] = []sessionFunction{{result, []value.Kind{value.Int8}, callGateway}, {result, []value.Kind{value.Int4, value.Int4}, callGateway}}
		functions[name+"_shared"] = functions[name]
	}
	return functions
}()

// statisticsFunctions is like sessionFunctions for those that program version 4 has added. A routine of the same name precedes them.
var statisticsFunctions = map[string][]sessionFunction{
	pgcatalog.ProcessIDFunction: {{value.Int4, nil, callGateway}},
	"pg_cancel_backend":         {{value.Bool, []value.Kind{value.Int4}, pgcatalog.SignalBackend}},
	"pg_terminate_backend": {
		{value.Bool, []value.Kind{value.Int4}, pgcatalog.SignalBackend},
		{value.Bool, []value.Kind{value.Int4, value.Int8}, pgcatalog.SignalBackend},
	},
	pgcatalog.CreateSlotFunction: {
		{value.Record, []value.Kind{value.Name, value.Name}, pgcatalog.CallSlotFunction},
		{value.Record, []value.Kind{value.Name, value.Name, value.Bool}, pgcatalog.CallSlotFunction},
		{value.Record, []value.Kind{value.Name, value.Name, value.Bool, value.Bool}, pgcatalog.CallSlotFunction},
	},
	pgcatalog.DropSlotFunction: {{value.Void, []value.Kind{value.Name}, pgcatalog.CallSlotFunction}},
	"pg_has_role": {
		{value.Bool, []value.Kind{value.Name, value.Text}, pgcatalog.HasRole},
		{value.Bool, []value.Kind{value.OID, value.Text}, pgcatalog.HasRole},
		{value.Bool, []value.Kind{value.Name, value.Name, value.Text}, pgcatalog.HasRole},
		{value.Bool, []value.Kind{value.Name, value.OID, value.Text}, pgcatalog.HasRole},
	},
	"pg_stat_statements_reset": {
		{value.Void, nil, pgcatalog.ResetStatementStatistics},
		{value.Void, []value.Kind{value.OID}, pgcatalog.ResetStatementStatistics},
		{value.Void, []value.Kind{value.OID, value.OID}, pgcatalog.ResetStatementStatistics},
		{value.Void, []value.Kind{value.OID, value.OID, value.Int8}, pgcatalog.ResetStatementStatistics},
	},
}

// resultColumns has the fields of each session function that returns a record.
var resultColumns = map[string][]Column{pgcatalog.CreateSlotFunction: {{"slot_name", value.NewType(value.Name)}, {"lsn", value.NewType(value.PgLSN)}}}

// bindSessionFunction is resolveCall for sessionFunctions. It returns nil for both results if call matches none.
func (b *compiler) bindSessionFunction(call *functionCall) (*expr, *Routine) {
	if !isBuiltinSchema(call.schema) || call.hasNamedArgument() {
		return nil, nil
	}
	overloads := sessionFunctions[call.name]
	if added := statisticsFunctions[call.name]; added != nil && b.mayUseVersion4Name(call.schema, call.name) {
		overloads = added
	}
	for _, function := range overloads {
		if !slices.EqualFunc(call.args, function.parameters, func(arg *expr, kind value.Kind) bool {
			return builtin.CanCast(arg.typ.GetBase(), value.NewType(kind), builtin.Implicit)
		}) {
			continue
		}
		if b.names.level.clause == checkClause {
			abortUnsupported("calling %s in a check constraint", call.name)
		}
		if call.name == "setval" || call.name == "pg_stat_statements_reset" {
			b.addRequirement(catalog.Requirement{Action: "call " + call.name})
		}
		b.summary.Merge(Effects{CallsSessionFunction: true, CallsSetval: call.name == "setval", TakesAdvisoryLock: strings.Contains(call.name, "_lock")})
		routine, name := &Routine{Result: value.NewType(function.result)}, call.name
		for _, kind := range function.parameters {
			routine.Parameters = append(routine.Parameters, Column{name, value.NewType(kind)})
		}
		routine.Call = func(c *eval.Context, arguments []value.Value) (value.Value, error) {
			if slices.ContainsFunc(arguments, value.Value.IsNull) {
				return value.Null, nil
			}
			return function.run(c, name, arguments)
		}
		if routine.Columns = resultColumns[name]; routine.Columns == nil {
			return b.newVolatileCall(name, routine, call.args), nil
		}
		routine.IsDeclaredVolatile = true
		routine.Rows = func(c *eval.Context, arguments []value.Value) ([][]value.Value, error) {
			record, err := routine.Call(c, arguments)
			if err != nil || record.IsNull() {
				return [][]value.Value{make([]value.Value, len(routine.Columns))}, err
			}
			return [][]value.Value{record.GetFields()}, nil
		}
		return nil, routine
	}
	return nil, nil
}

func (b *compiler) newVolatileCall(name string, routine *Routine, args []*expr) *expr {
	b.volatileCount++
	b.countSideEffects(routine)
	return newNode(expr{op: opRoutine, typ: routine.Result, name: name, routine: routine, args: b.passArguments(args, routine), isVolatile: true})
}

// bindRowID returns the default of the hidden key of a table without a primary key.
func (b *compiler) bindRowID() *expr {
	create := func(c *eval.Context, _ []value.Value) (value.Value, error) { return c.CreateRowID(), nil }
	return b.newVolatileCall("row ID", &Routine{Result: value.NewType(value.UUID), Call: create}, nil)
}

func callGateway(c *eval.Context, name string, arguments []value.Value) (value.Value, error) {
	return c.CallGateway(eval.GatewayCall{Function: name, Arguments: arguments})
}

// coverCatalog makes the snapshot of a read valid for a name that is resolved at run time.
func coverCatalog(c *eval.Context) (err error) {
	if c.Mode == eval.ReadOnly {
		_, err = catalog.ReadVersion(c.Store)
	}
	return err
}

func callOnLastSequence(c *eval.Context, name string, arguments []value.Value) (value.Value, error) {
	if err := coverCatalog(c); err != nil {
		return value.Null, err
	}
	return callGateway(c, name, arguments)
}

func callOnSequence(c *eval.Context, name string, arguments []value.Value) (value.Value, error) {
	if err := coverCatalog(c); err != nil {
		return value.Null, err
	}
	sequence, err := c.Catalog.ResolveSequence(parser.SplitQualifiedName(arguments[0].GetText()))
	if err != nil {
		return value.Null, err
	}
	if c.DefinitionCount > 0 {
		if err := c.Catalog.CheckPendingDraws(c.CompletedTable, func(drawn *catalog.Sequence) bool { return drawn.ID == sequence.ID }); err != nil {
			return value.Null, err
		}
	}
	result, err := c.CallGateway(eval.GatewayCall{Function: name, Sequence: sequence, Arguments: arguments[1:]})
	if c.PendingEnvironment != nil && name == "nextval" && err == nil {
		c.FillDraws.AddDraw(eval.FillDraw{CounterID: sequence.CounterID, Value: result.GetInt(), Order: c.GetStatementOrder()})
	}
	return result, err
}

func findSerialSequence(c *eval.Context, _ string, arguments []value.Value) (value.Value, error) {
	if err := coverCatalog(c); err != nil {
		return value.Null, err
	}
	definition, err := c.Catalog.ResolveTable(parser.SplitQualifiedName(arguments[0].GetText()))
	if err != nil {
		return value.Null, err
	}
	ordinal, err := definition.ResolveColumn(arguments[1].GetText())
	if err != nil {
		return value.Null, err
	}
	if sequence := c.Catalog.FindOwnedSequence(definition, ordinal); sequence != nil {
		return value.NewText(builtin.QuoteIdentifier(sequence.Schema) + "." + parser.FormatName(sequence.Name)), nil
	}
	return value.Null, nil
}

// generatedAlways is the SQLSTATE of a value for a column that is GENERATED ALWAYS.
const generatedAlways sqlerr.Code = "428C9"

// keepsGivenValue reports whether a value that a statement gives for column replaces its default.
func keepsGivenValue(column *catalog.Column, override pg_query.OverridingKind) bool {
	switch {
	case column.Identity == "" || override == pg_query.OverridingKind_OVERRIDING_SYSTEM_VALUE:
	case override == pg_query.OverridingKind_OVERRIDING_USER_VALUE:
		return false
	case column.Identity == catalog.IdentityAlways:
		abort(generatedAlways, `column "%s" is an identity column defined as GENERATED ALWAYS, and can only be set to DEFAULT`, column.Name)
	}
	return true
}
