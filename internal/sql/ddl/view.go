package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/plan"
)

func (e *execution) createView(statement *pg_query.ViewStmt) error {
	tokens, scanErr := parser.ScanTokens(e.Text)
	schema, err := e.resolveSchema(statement.View.Schemaname)
	if err = cmp.Or(scanErr, err); err != nil {
		return err
	}
	start := slices.IndexFunc(tokens, func(token parser.Token) bool { return token.Kind == pg_query.Token_AS })
	err = refuseClauses(
		clause{statement.View.Relpersistence != "p", "a temporary view"},
		clause{len(statement.Options) > 0 || statement.WithCheckOption > pg_query.ViewCheckOption_NO_CHECK_OPTION, "an option of a view"},
		clause{slices.ContainsFunc(tokens[:start], func(token parser.Token) bool { return token.Kind == pg_query.Token_RECURSIVE }), "CREATE RECURSIVE VIEW"},
	)
	if err != nil {
		return err
	}
	view, err := e.describeView(&catalog.View{Query: e.Text[tokens[start+1].Start:], TimeZone: e.getTimeZoneName(), ClusterVersion: e.Catalog.GetDefinitionVersion()})
	if err == nil {
		err = nameViewColumns(view, getStrings(statement.Aliases))
	}
	if err != nil {
		return err
	}
	object := &catalog.Object{Kind: catalog.ViewObject, Schema: schema, Name: statement.View.Relname, View: view}
	if existing := e.Catalog.FindObject(object.Kind, schema, object.Name); existing != nil && statement.Replace {
		object.OID, object.Comment, err = existing.OID, existing.Comment, checkViewReplacement(existing.View, view)
		if len(view.Columns) > len(existing.View.Columns) && e.ctx.ClusterVersion >= 5 {
			e.hideAppendedColumns(existing)
		}
	} else {
		err = e.checkNewName(object.Kind, schema, object.Name)
	}
	e.change.PutObject(object)
	return err
}

// bindView is DescribeView, and charges its work to the transaction.
func (e *execution) bindView(c *catalog.Catalog, view *catalog.View) (plan.ViewDescription, error) {
	description, err := e.DescribeView(c, view)
	if e.ctx.ClusterVersion >= 5 {
		e.ctx.DefinitionCount += description.ExpandedBytes / compiledBytesPerVisit
	}
	return description, err
}

// describeView is bindView, and also requires the sequences of view, which a plan looks up only when it runs.
func (e *execution) describeView(view *catalog.View) (*catalog.View, error) {
	described, err := e.bindView(e.Catalog, view)
	if err != nil {
		return nil, err
	}
	node, _ := parser.ParseTree(view.Query) // it has been compiled
	for _, name := range listSequenceNames(node) {
		if _, err := e.Catalog.ResolveSequence(parser.SplitQualifiedName(name)); err != nil {
			return nil, err
		}
	}
	return described.View, nil
}

func nameViewColumns(view *catalog.View, names []string) error {
	if len(names) > len(view.Columns) {
		return sqlerr.New(sqlerr.SyntaxError, "CREATE VIEW specifies more column names than columns")
	}
	view.HasAliases = len(names) > 0
	for _, column := range view.Columns[len(names):] {
		names = append(names, column.Name)
	}
	for i, name := range names {
		if view.Columns[i].Name = name; slices.Contains(names[:i], name) {
			return sqlerr.New(sqlerr.DuplicateColumn, `column "%s" specified more than once`, name)
		}
	}
	return nil
}

func checkViewReplacement(existing, view *catalog.View) error {
	keptColumns := view.Columns[:min(len(view.Columns), len(existing.Columns))]
	if !slices.EqualFunc(existing.Columns, keptColumns, func(a, b catalog.Column) bool { return a.Name == b.Name && a.Type == b.Type }) {
		return sqlerr.New(sqlerr.InvalidTableDefinition, "cannot drop, rename or change the type of a column of a view")
	}
	return nil
}

// viewChange says what a statement does to the objects that views may use.
type viewChange struct{ drops, cascades bool }

// checkViews fails if node, the statement, has invalidated a view of before or changed its meaning. With CASCADE it drops the view instead.
func (e *execution) checkViews(node *pg_query.Node, before *catalog.Catalog) error {
	change := viewChange{node.GetDropStmt() != nil, node.GetDropStmt().GetBehavior() == pg_query.DropBehavior_DROP_CASCADE}
	for _, command := range node.GetAlterTableStmt().GetCmds() {
		change = viewChange{change.drops || isDropCommand(command), change.cascades || command.GetAlterTableCmd().Behavior == pg_query.DropBehavior_DROP_CASCADE}
	}
	if !MayNeedCurrentRows(node) && node.GetCreateFunctionStmt() == nil && !node.GetViewStmt().GetReplace() {
		return nil
	}
	if e.ctx.ClusterVersion >= 5 {
		return e.checkDependents(before, change, node.GetRenameStmt())
	}
	for _, object := range e.Catalog.ListObjects(catalog.ViewObject) {
		const viewCost = 64 // in visits of a table
		e.ctx.DefinitionCount += viewCost
		if current, err := e.describeView(object.View); err != nil || !hasSameInterface(current, object.View) {
			if err := e.removeView(object, change); err != nil {
				return err
			}
			return e.checkViews(node, before)
		}
	}
	return nil
}

func hasSameInterface(current, stored *catalog.View) bool {
	return slices.Equal(current.Inputs, stored.Inputs) && slices.EqualFunc(current.Columns, stored.Columns, func(a, b catalog.Column) bool { return a.Type == b.Type })
}

// removeView drops object, a view that the statement has invalidated, if change cascades, and else fails.
func (e *execution) removeView(object *catalog.Object, change viewChange) error {
	switch {
	case change.cascades:
		e.addNotice("drop cascades to view %s", object.Name)
		e.change.DropObject(object)
		return e.saveChange()
	case change.drops:
		return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop an object on which view %s depends", object.Name).
			WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
	}
	return sqlerr.NewUnsupported("this change of an object on which view %s depends", object.Name).WithHint("Drop the view, and create it again afterwards.")
}
