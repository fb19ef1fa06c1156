// Package ddl executes the statements that change the catalog. It is deterministic and touches no homed row:
// what a statement needs done to those, it leaves in the catalog as pending work.
//
// After an error the caller must abort
// the transaction.
package ddl

import (
	"cmp"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Request is one DDL statement.
type Request struct {
	// Text is the canonical text of the statement. The catalog stores parts of it.
	Text string
	// Catalog is the current catalog, and Committed the one that the transaction started with.
	Catalog, Committed *catalog.Catalog
	// SeesVersion4Roles is sql.Engine.SeesVersion4Roles.
	SeesVersion4Roles bool
	// ValidateRoutine compiles a new routine against a catalog that holds it, and may refuse it.
	ValidateRoutine func(*catalog.Catalog, *catalog.Routine) error
	// ValidateTrigger compiles a trigger of a table of the catalog, and may refuse it.
	ValidateTrigger func(*catalog.Catalog, *catalog.Table, *catalog.Trigger) error
	// DescribeView is plan.DescribeView in a catalog.
	DescribeView func(*catalog.Catalog, *catalog.View) (plan.ViewDescription, error)
}

// Result is the outcome of a statement. Its notices are in the Context.
type Result struct {
	Catalog *catalog.Catalog
	Tag     string
}

// execution is the state of one statement.
type execution struct {
	Request
	ctx    *eval.Context
	change *catalog.Change
	result Result
	// redeclaresSubject means that the statement is a declaration, which may take personal columns from a subject.
	redeclaresSubject bool
	// declaredSequences lists the sequences of the identity columns that ADD COLUMN has declared in the statement.
	declaredSequences []txn.RelationID
}

// Execute runs a statement on ctx.Store. ctx.Home is the region that a table without a home column
// is created in.
func Execute(ctx *eval.Context, request Request) (*Result, error) {
	node, err := parser.ParseTree(request.Text)
	if err != nil {
		return nil, err
	}
	e := &execution{Request: request, ctx: ctx, change: request.Catalog.NewChange()}
	if err := cmp.Or(e.authorizeStatement(node), e.Catalog.CheckUnstaged(), e.chargeCatalogPass()); err != nil {
		return nil, err
	}
	switch statement := node.Node.(type) {
	case *pg_query.Node_CreateRoleStmt, *pg_query.Node_AlterRoleStmt, *pg_query.Node_DropRoleStmt, *pg_query.Node_GrantRoleStmt, *pg_query.Node_GrantStmt:
		e.result.Tag, err = e.executeAccessControl(node)
	case *pg_query.Node_DoStmt:
		return executeGuarded(ctx, request, statement.DoStmt)
	case *pg_query.Node_CommentStmt:
		e.result.Tag, err = "COMMENT", e.setComment(statement.CommentStmt)
	case *pg_query.Node_CreateSchemaStmt:
		e.result.Tag, err = "CREATE SCHEMA", e.createSchema(statement.CreateSchemaStmt)
	case *pg_query.Node_CreateExtensionStmt:
		e.result.Tag, err = "CREATE EXTENSION", e.createExtension(statement.CreateExtensionStmt)
	case *pg_query.Node_CreatePublicationStmt:
		e.result.Tag, err = "CREATE PUBLICATION", e.createPublication(statement.CreatePublicationStmt)
	case *pg_query.Node_AlterPublicationStmt:
		e.result.Tag, err = "ALTER PUBLICATION", e.alterPublication(statement.AlterPublicationStmt)
	case *pg_query.Node_CreateEnumStmt:
		e.result.Tag, err = "CREATE TYPE", e.createEnum(statement.CreateEnumStmt)
	case *pg_query.Node_AlterEnumStmt:
		e.result.Tag, err = "ALTER TYPE", e.addEnumLabel(statement.AlterEnumStmt)
	case *pg_query.Node_ViewStmt:
		e.result.Tag, err = "CREATE VIEW", e.createView(statement.ViewStmt)
	case *pg_query.Node_CreateStmt:
		e.result.Tag, err = "CREATE TABLE", e.createTable(statement.CreateStmt)
	case *pg_query.Node_CreateTrigStmt:
		e.result.Tag, err = "CREATE TRIGGER", e.createTrigger(statement.CreateTrigStmt)
	case *pg_query.Node_IndexStmt:
		e.result.Tag, err = "CREATE INDEX", e.createIndex(statement.IndexStmt)
	case *pg_query.Node_AlterTableStmt:
		e.result.Tag, err = "ALTER "+formatObjectType(statement.AlterTableStmt.Objtype), e.alterTable(statement.AlterTableStmt)
	case *pg_query.Node_AlterOwnerStmt:
		e.result.Tag, err = "ALTER "+formatObjectType(statement.AlterOwnerStmt.ObjectType), e.alterOwner(statement.AlterOwnerStmt)
	case *pg_query.Node_RenameStmt:
		err = e.renameObject(statement.RenameStmt)
	case *pg_query.Node_TruncateStmt:
		e.result.Tag, err = "TRUNCATE TABLE", e.runDrop(func() error { return e.truncateTables(statement.TruncateStmt) })
	case *pg_query.Node_CreateSeqStmt:
		e.result.Tag, err = "CREATE SEQUENCE", e.createSequence(statement.CreateSeqStmt)
	case *pg_query.Node_AlterSeqStmt:
		e.result.Tag, err = "ALTER SEQUENCE", e.alterSequence(statement.AlterSeqStmt)
	case *pg_query.Node_CreateFunctionStmt:
		e.result.Tag = "CREATE " + strings.ToUpper(getRoutineNoun(statement.CreateFunctionStmt.IsProcedure))
		err = e.createRoutine(statement.CreateFunctionStmt)
	case *pg_query.Node_DropStmt:
		e.result.Tag, err = "DROP "+formatObjectType(statement.DropStmt.RemoveType), e.runDrop(func() error { return e.dropObjects(statement.DropStmt) })
	default:
		err = sqlerr.NewUnsupported("%s", describeStatement(request.Text))
	}
	if err == nil {
		err = e.saveChange()
	}
	if err == nil {
		err = e.checkViews(node, request.Catalog)
	}
	if err == nil {
		err = cmp.Or(e.checkErasability(request.Catalog), e.checkPersonalTables(), ctx.CheckDeferredCatalog(e.Catalog))
	}
	if err == nil {
		err = e.recordHistory(request.Catalog)
	}
	if err == nil {
		err = e.completeLocalTables()
	}
	if err != nil {
		return nil, err
	}
	e.result.Catalog = e.Catalog
	return &e.result, nil
}

// saveChange makes the edits so far part of e.Catalog.
func (e *execution) saveChange() error {
	next, err := e.change.Save(e.ctx.Store)
	if err != nil {
		return err
	}
	isChanged := next != e.Catalog
	if e.Catalog, e.change = next, next.NewChange(); isChanged {
		return e.chargeCatalogPass()
	}
	return nil
}

// chargeCatalogPass charges one visit of every definition to the transaction.
func (e *execution) chargeCatalogPass() error {
	e.ctx.DefinitionCount += 1 + e.Catalog.EstimatePassCost(e.hidesVersion4Roles())
	return e.checkDefinitionCount()
}

func (e *execution) hidesVersion4Roles() bool { return e.ctx.IsBeforeVersion4 && !e.SeesVersion4Roles }

func (e *execution) checkDefinitionCount() error {
	if e.ctx.DefinitionCount <= eval.MaxDefinitionCount || e.ctx.IsBeforeVersion3 {
		return nil
	}
	return sqlerr.New(sqlerr.ProgramLimitExceeded, "the transaction has too much DDL for a schema of this size").
		WithHint("Divide the DDL among several transactions.")
}

func (e *execution) addNotice(format string, arguments ...any) {
	e.ctx.AddNotice(sqlerr.New(sqlerr.SuccessfulCompletion, format, arguments...))
}

// reportDuplicate returns PostgreSQL's error for a relation name in use, or notes it for IF NOT EXISTS.
func (e *execution) reportDuplicate(name string, ifNotExists bool) error {
	err := sqlerr.New(sqlerr.DuplicateTable, `relation "%s" already exists`, name)
	if !ifNotExists {
		return err
	}
	err.Message += ", skipping"
	e.ctx.AddNotice(err)
	return nil
}

// describeStatement returns the keywords that name the statement in text, such as "CREATE VIEW".
func describeStatement(text string) string {
	words := strings.Fields(strings.ToUpper(text))
	length := 1
	if words[0] == "CREATE" || words[0] == "ALTER" || words[0] == "DROP" {
		for length < len(words) && isStatementModifier(words[length]) {
			length++
		}
		length = min(length+1, len(words))
	}
	description := strings.Join(words[:length], " ")
	if description == "CREATE TABLE" {
		return "CREATE TABLE AS"
	}
	return description
}

func isStatementModifier(word string) bool {
	switch word {
	case "OR", "REPLACE", "MATERIALIZED", "TEMP", "TEMPORARY", "UNLOGGED", "FOREIGN", "DEFAULT":
		return true
	}
	return false
}

func formatObjectType(objectType pg_query.ObjectType) string {
	return strings.ReplaceAll(strings.TrimPrefix(objectType.String(), "OBJECT_"), "_", " ")
}

// clause is a feature that a statement may use.
type clause struct {
	isPresent bool
	name      string
}

// refuseClauses returns 0A000 for the first clause that is present.
func refuseClauses(clauses ...clause) error {
	for _, c := range clauses {
		if c.isPresent {
			return sqlerr.NewUnsupported("%s", c.name)
		}
	}
	return nil
}

func getStrings(nodes []*pg_query.Node) []string {
	texts := make([]string, len(nodes))
	for i, node := range nodes {
		texts[i] = node.GetString_().GetSval()
	}
	return texts
}

// splitName returns the parts of a possibly qualified name. schema is "" if it has none.
func splitName(nodes []*pg_query.Node) (schema, name string, err error) {
	switch names := getStrings(nodes); len(names) {
	case 1:
		return "", names[0], nil
	case 2:
		return names[0], names[1], nil
	}
	return "", "", newDatabaseNameError()
}

func newDatabaseNameError() error { return sqlerr.NewUnsupported("a name qualified by a database") }

func (e *execution) resolveTable(relation *pg_query.RangeVar) (*catalog.Table, error) {
	if relation.Catalogname != "" {
		return nil, newDatabaseNameError()
	}
	if e.Catalog.FindObject(catalog.ViewObject, relation.Schemaname, relation.Relname) != nil {
		return nil, sqlerr.NewUnsupported(`this statement on the view "%s"`, relation.Relname)
	}
	return e.Catalog.ResolveTable(relation.Schemaname, relation.Relname)
}

func (e *execution) resolveType(name *pg_query.TypeName) (value.Type, error) {
	return pgcatalog.ResolveType(e.Catalog, name, !e.ctx.IsBeforeVersion4)
}
