package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/pgcatalog"
)

// viewTracer records what the names in the query of view refer to. It ignores the queries of the views that this one reads.
type viewTracer struct {
	view *catalog.View
	// inputs has the relation of each name in a FROM clause, in binding order.
	inputs []*relation
	trace  pgcatalog.ViewTrace
}

// TraceView plans the query of view in scope.
func TraceView(scope *Scope, view *catalog.View) (pgcatalog.ViewTrace, error) {
	return compile(scope, func(b *compiler) func() pgcatalog.ViewTrace {
		tracer := &viewTracer{view: view, trace: pgcatalog.ViewTrace{PartialRows: map[int32]pgcatalog.PartialRow{}}}
		b.tracer = tracer
		item := b.newQueryItem(b.bindViewQuery(view))
		b.tracer = nil
		for _, output := range item.relation.columns {
			tracer.trace.Columns = append(tracer.trace.Columns, catalog.Column{Name: output.Name, Type: output.Type})
		}
		return func() pgcatalog.ViewTrace {
			item.build()
			return tracer.trace
		}
	})
}

func (b *compiler) isTracing() bool { return b.tracer != nil && b.tracer.view == b.scope.view }

func (b *compiler) traceInput(input *relation) {
	if b.isTracing() {
		b.tracer.inputs = append(b.tracer.inputs, input)
	}
}

func (b *compiler) traceRead(read *column) {
	if !b.isTracing() {
		return
	}
	if index := slices.Index(b.tracer.inputs, read.relation); index >= 0 {
		b.tracer.trace.Reads = append(b.tracer.trace.Reads, pgcatalog.ColumnRead{InputIndex: index, Ordinal: read.getOrdinal()})
	}
}

// traceStar records the expansion of node, a * over entries, if one of them has hidden columns.
func (b *compiler) traceStar(node *pg_query.Node, columns []namedExpr, entries ...rangeEntry) {
	if !b.isTracing() || !hasHiddenColumns(entries) {
		return
	}
	var row pgcatalog.PartialRow
	for _, named := range columns {
		path := []string{named.name} // USING may have merged it
		if index := slices.IndexFunc(entries, func(entry rangeEntry) bool { return slices.Contains(entry.columns, named) }); index >= 0 {
			path = []string{entries[index].name, named.name}
		}
		row.ColumnPaths = append(row.ColumnPaths, path)
	}
	b.tracer.trace.PartialRows[node.GetColumnRef().Location] = row
}

// bindWholeRow is newWholeRow for node, which it records if entry has hidden columns.
func (b *compiler) bindWholeRow(node *pg_query.Node, entry *rangeEntry) *expr {
	record := b.newWholeRow(entry)
	if b.isTracing() && entry.hasHiddenColumns {
		row := pgcatalog.PartialRow{RecordName: entry.name}
		for _, named := range entry.columns {
			row.ColumnPaths = append(row.ColumnPaths, []string{entry.name, named.name})
		}
		if entry.isNullable {
			row.NotNullColumn = entry.columns[findNotNullField(record)].name
		}
		b.tracer.trace.PartialRows[node.GetColumnRef().Location] = row
	}
	return record
}

// bindIndirectionArgument binds the argument of node. The trace omits the row in (row).field, since its other columns have no effect.
func (b *compiler) bindIndirectionArgument(node *pg_query.A_Indirection) *expr {
	if node.Arg.GetColumnRef() != nil && node.Indirection[0].GetString_() != nil {
		defer func(tracer *viewTracer) { b.tracer = tracer }(b.tracer)
		b.tracer = nil
	}
	return b.bindExpr(node.Arg)
}

func hasHiddenColumns(entries []rangeEntry) bool {
	return slices.ContainsFunc(entries, func(entry rangeEntry) bool { return entry.hasHiddenColumns })
}
