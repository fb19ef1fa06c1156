package sql

import (
	"math"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sqlerr"
	"github.com/domicile-db/domicile/internal/txn"
)

// systemRoutines holds the routines and views of schema domicile. It has no initializer, because
// disclosuresView refers to it.
var systemRoutines []plpgsql.SystemRoutine

func init() {
	systemRoutines = slices.Concat(tableRoutines, idempotencyRoutines, deferralRoutines,
		[]plpgsql.SystemRoutine{deleteExpiredRoutine, transactionStatusRoutine, deferredCallsView, disclosuresView})
}

// These routines find their table when they run, in the catalog of the transaction's
// era, so a statement that calls one has no dependency on it. If a child table was added after the
// reconnaissance, the replay leaves its footprint and the gateway retries.
var tableRoutines = []plpgsql.SystemRoutine{
	{Definition: eraseDefinition, Effects: plan.Effects{WritesHomed: true, Erases: true}, Run: eraseSubject, Group: catalog.EraseRole},
	{
		Definition: defineSystemRoutine("backfill_index", value.Bytea,
			defineInput("index_id", value.Int8), defineInput("home", value.Text), defineInput("after", value.Bytea)),
		Effects: plan.Effects{WritesHomed: true, UsesPersonal: true}, Run: backfillIndex, IsInternal: true,
	},
	{
		Definition: defineSystemRoutine("finish_index", value.Void, defineInput("index_id", value.Int8), defineInput("publish", value.Bool)),
		Effects:    plan.Effects{WritesGlobal: true}, Run: finishIndex, IsInternal: true,
	},
}

var eraseDefinition = defineSystemRoutine("erase", value.Void,
	defineInput("subject_table", value.Text), defineInput("subject_home", value.Text), defineInput("subject_id", value.Unknown))

// defineSystemRoutine returns the signature of a function, or of a procedure if result is Void.
func defineSystemRoutine(name string, result value.Kind, parameters ...catalog.Parameter) *catalog.Routine {
	return &catalog.Routine{
		Schema: "domicile", Name: name, IsProcedure: result == value.Void, Parameters: parameters, ReturnType: value.NewType(result),
	}
}

func defineInput(name string, kind value.Kind) catalog.Parameter {
	return catalog.Parameter{Name: name, Mode: catalog.In, Type: value.NewType(kind)}
}

func eraseSubject(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "subject_table must not be null")
	}
	subject, err := c.Catalog.ResolveTable(splitQualifiedName(arguments[0].Text()))
	if err != nil {
		return value.Null, err
	}
	return value.Null, table.Erase(c, c.Catalog, subject, arguments[1], arguments[2])
}

// splitQualifiedName splits text into a schema, or "", and a name, by the rules of SQL identifiers.
func splitQualifiedName(text string) (schema, name string) {
	if strings.Trim(text, "abcdefghijklmnopqrstuvwxyz0123456789_") == "" {
		return "", text
	}
	node, err := parser.ParseTree("TABLE " + text)
	if err != nil || len(node.GetSelectStmt().GetFromClause()) != 1 {
		return "", text
	}
	relation := node.GetSelectStmt().FromClause[0].GetRangeVar()
	return relation.GetSchemaname(), relation.GetRelname()
}

func convertIndexID(id value.Value) (txn.RelationID, error) {
	if id.IsNull() || id.Int() < 0 || id.Int() > math.MaxUint32 {
		return 0, sqlerr.New(sqlerr.InvalidParameterValue, "index_id %s is not the ID of an index", id)
	}
	return txn.RelationID(id.Int()), nil
}

func backfillIndex(c *eval.Context, arguments []value.Value) (value.Value, error) {
	id, err := convertIndexID(arguments[0])
	if err != nil {
		return value.Null, err
	}
	home, isHome := c.LookupHome(arguments[1].Text())
	if !isHome {
		return value.Null, sqlerr.New(sqlerr.InvalidParameterValue, `home "%s" does not exist`, arguments[1])
	}
	cursor, err := table.BackfillIndex(c, c.Catalog, id, home, arguments[2].Bytes())
	if cursor == nil || err != nil {
		return value.Null, err
	}
	return value.NewBytea(cursor), nil
}

func finishIndex(c *eval.Context, arguments []value.Value) (value.Value, error) {
	id, err := convertIndexID(arguments[0])
	if err != nil {
		return value.Null, err
	}
	if arguments[1].IsNull() {
		return value.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "publish must not be null")
	}
	next, err := ddl.FinishIndex(c, c.Catalog, id, arguments[1].Bool())
	if err == nil {
		c.Catalog = next
	}
	return value.Null, err
}
