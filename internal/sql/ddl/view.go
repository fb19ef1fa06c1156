package ddl

import (
	"cmp"
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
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
	view, err := e.describeView(&catalog.View{Query: e.Text[tokens[start+1].Start:], TimeZone: e.getTimeZoneName()})
	if err == nil {
		err = nameViewColumns(view, getStrings(statement.Aliases))
	}
	if err != nil {
		return err
	}
	object := &catalog.Object{Kind: catalog.ViewObject, Schema: schema, Name: statement.View.Relname, View: view}
	if existing := e.Catalog.FindObject(object.Kind, schema, object.Name); existing != nil && statement.Replace {
		object.OID, object.Comment, err = existing.OID, existing.Comment, checkViewReplacement(existing.View, view)
	} else {
		err = e.checkNewName(object.Kind, schema, object.Name)
	}
	e.change.PutObject(object)
	return err
}

// describeView is DescribeView, and also requires the sequences of view, which a plan looks up only when it runs.
func (e *execution) describeView(view *catalog.View) (*catalog.View, error) {
	described, err := e.DescribeView(e.Catalog, view)
	if err != nil {
		return nil, err
	}
	node, _ := parser.ParseTree(view.Query) // it has been compiled
	for _, name := range listSequenceNames(node) {
		if _, err := e.Catalog.ResolveSequence(parser.SplitQualifiedName(name)); err != nil {
			return nil, err
		}
	}
	return described, nil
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

// checkViews fails if node, the statement, has invalidated a view or changed its meaning. With CASCADE it drops the view instead.
func (e *execution) checkViews(node *pg_query.Node) error {
	drops, cascades := node.GetDropStmt() != nil, node.GetDropStmt().GetBehavior() == pg_query.DropBehavior_DROP_CASCADE
	for _, command := range node.GetAlterTableStmt().GetCmds() {
		drops, cascades = drops || isDropCommand(command), cascades || command.GetAlterTableCmd().Behavior == pg_query.DropBehavior_DROP_CASCADE
	}
	if !MayNeedCurrentRows(node) && node.GetCreateFunctionStmt() == nil && !node.GetViewStmt().GetReplace() {
		return nil
	}
	for _, object := range e.Catalog.ListObjects(catalog.ViewObject) {
		const viewCost = 64 // in visits of a table
		e.ctx.DefinitionCount += viewCost
		current, err := e.describeView(object.View)
		switch {
		case err == nil && slices.Equal(current.Inputs, object.View.Inputs) &&
			slices.EqualFunc(current.Columns, object.View.Columns, func(a, b catalog.Column) bool { return a.Type == b.Type }):
		case cascades:
			e.addNotice("drop cascades to view %s", object.Name)
			e.change.DropObject(object)
			if err := e.saveChange(); err != nil {
				return err
			}
			return e.checkViews(node)
		case drops:
			return sqlerr.New(sqlerr.DependentObjectsStillExist, "cannot drop an object on which view %s depends", object.Name).
				WithHint("Use DROP ... CASCADE to drop the dependent objects too.")
		default:
			return sqlerr.NewUnsupported("this change of an object on which view %s depends", object.Name).WithHint("Drop the view, and create it again afterwards.")
		}
	}
	return nil
}
