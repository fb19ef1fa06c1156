package plan

import (
	"cmp"
	"fmt"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

// maxViewCount bounds the views that one statement expands, each of which can use the previous one twice.
const maxViewCount = 1000

// viewInput says that the query of reader names the view with oid.
type viewInput struct {
	reader *catalog.View
	oid    uint32
}

// bindViewQuery binds the query of view, which sees nothing of the statement.
func (b *compiler) bindViewQuery(view *catalog.View) *query {
	if b.viewCount++; b.viewCount > maxViewCount {
		abort(sqlerr.ProgramLimitExceeded, "statement expands more than %d views, or a view refers to itself", maxViewCount)
	}
	b.expandedTokenCount += parser.EstimateTokenCount(view.Query)
	if b.expandedViewBytes += len(view.Query); b.expansion.ViewBytes+b.expandedViewBytes > parser.MaxTextLength && b.scope.ClusterVersion >= 5 {
		abort(sqlerr.ProgramLimitExceeded, "statement expands views to more than %d bytes", parser.MaxTextLength)
	}
	node := abortOnError(parser.ParseTree(view.Query))
	b.refuseIgnoredSyntax(node)
	outer, outerNames := b.scope, b.names
	defer func() { b.scope, b.names = outer, outerNames }()
	b.scope = &Scope{
		Catalog: outer.Catalog, ProgramVersion: outer.ProgramVersion, IsDefinition: true, LiteralTimeZone: cmp.Or(view.TimeZone, "UTC"), view: view,
		ResolveRoutine: outer.ResolveRoutine, ResolveView: outer.ResolveView, Require: outer.Require, UseObject: outer.UseObject,
		DefinitionVersion: catalog.ResolveDefinitionVersion(view.ClusterVersion),
	}
	b.names = &namespace{level: &queryLevel{clause: "a view"}}
	return b.bindQuery(node.GetSelectStmt())
}

// findViewItem returns the rows of the view that name refers to, or nil.
func (b *compiler) findViewItem(name *pg_query.RangeVar) *fromItem {
	object := b.scope.Catalog.FindObject(catalog.ViewObject, name.Schemaname, name.Relname)
	if object == nil {
		return nil
	}
	b.scope.useObject(object)
	if b.scope.view != nil {
		b.viewInputs = append(b.viewInputs, viewInput{b.scope.view, object.OID})
	}
	item := b.newQueryItem(b.bindViewQuery(object.View))
	item.relation.schema, item.relation.name = object.Schema, object.Name
	if len(item.relation.columns) != len(object.View.Columns) {
		abort(sqlerr.InvalidTableDefinition, `the columns of view "%s" have changed`, object.Name) // ddl refuses the statement that did so
	}
	for i, output := range item.relation.columns {
		if output.Name = object.View.Columns[i].Name; b.scope.view != nil && b.scope.view.IsInputColumnHidden(object, i) {
			b.hideLaterColumn(output)
		}
	}
	return item
}

// addViewTable records row if it is a table in the query of a view, and hides the columns that were added after the view.
func (b *compiler) addViewTable(row *relation) {
	if b.scope.view == nil {
		return
	}
	if b.viewTables == nil {
		b.viewTables = map[*catalog.View][]*relation{}
	}
	b.viewTables[b.scope.view] = append(b.viewTables[b.scope.view], row)
	fieldCount := b.scope.view.CountVisibleFields(row.definition)
	for ordinal, stored := range row.definition.Columns {
		if stored.Field >= fieldCount && stored.Name != catalog.RowIDColumn {
			b.hideLaterColumn(row.columns[ordinal])
		}
	}
}

// hideLaterColumn hides a column that an input of the view has gained from each name and *. As in PostgreSQL, a whole row has it,
// unless it is personal, which would change the view's type, or the view is from before cluster version 5.
func (b *compiler) hideLaterColumn(later *column) {
	if b.scope.DefinitionVersion >= 5 && !later.Type.IsPersonal {
		later.fieldName = later.Name
	}
	later.Name, later.isHidden = catalog.RowIDColumn, true
}

// ViewDescription is what binding the query of a view has found.
type ViewDescription struct {
	// View has the Columns, FieldCounts and Inputs of the query. It is nil after an error, and the other fields then cover a part of the query.
	View *catalog.View
	// Calls lists the calls of routines, and ExpandedBytes is the length of the queries. Both include the views that the query reads.
	Calls         []RoutineCall
	ExpandedBytes int
}

// DescribeView binds the query of view in scope, which it modifies.
func DescribeView(scope *Scope, view *catalog.View) (description ViewDescription, err error) {
	resolveRoutine := scope.ResolveRoutine
	scope.ResolveRoutine = func(call RoutineCall) (*Routine, error) {
		routine, err := resolveRoutine(call)
		if routine != nil {
			description.Calls = append(description.Calls, call)
		}
		return routine, err
	}
	description.View, err = compile(scope, func(b *compiler) func() *catalog.View {
		defer func() { description.ExpandedBytes += b.expandedViewBytes }()
		described := &catalog.View{Query: view.Query, TimeZone: view.TimeZone, ClusterVersion: view.ClusterVersion, FieldCounts: map[string]int{}}
		item := b.newQueryItem(b.bindViewQuery(view))
		for _, output := range item.relation.columns {
			described.Columns = append(described.Columns, catalog.Column{Name: output.Name, Type: output.Type})
		}
		for _, input := range b.viewInputs {
			if input.reader == view {
				described.InputViewOIDs = append(described.InputViewOIDs, input.oid)
			}
		}
		for _, row := range b.viewTables[view] {
			key := row.definition.FormatViewKey()
			described.FieldCounts[key] = row.definition.FieldCount
			for _, ordinal := range row.listUsedOrdinals() {
				if used := row.definition.Columns[ordinal]; !row.columns[ordinal].isHidden {
					described.Inputs = append(described.Inputs, fmt.Sprintf("%s %d %s", key, used.Field, used.Type))
				}
			}
		}
		return func() *catalog.View {
			item.build()
			return described
		}
	})
	return description, err
}
