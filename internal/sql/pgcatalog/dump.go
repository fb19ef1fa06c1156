package pgcatalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The files dump*.go present the catalog to pg_dump, so that its output restores homes, personal types and data
// subjects. journal/pg-dump.md explains each difference from what other clients see.

// dump is the part of a snapshot that exists only for eval.Context.IsDump.
type dump struct {
	// homeNames is indexed by txn.Home. It is nil in a cluster of one region, whose tables need no option for their home.
	homeNames []string
	// exactTypes holds the column types that have no OID of their own. A typmod of firstExactTypmod - i stands for element i.
	exactTypes []value.Type
	// err names a definition that no dump can reproduce, or is nil.
	err error
}

// QueryBinding describes a stored query by the offsets in its text.
type QueryBinding struct {
	// LiteralTypes has the types of each string literal, and RoutineCalls the calls that are not built in.
	LiteralTypes map[int32][]value.Type
	RoutineCalls []int32
}

// BindStoredQuery binds the query of a view. Package sql sets it, because the planner imports this package.
var BindStoredQuery func(*catalog.Catalog, *catalog.View) (QueryBinding, error)

// HideLaterColumns is plan.HideLaterColumns. Package sql sets it too.
var HideLaterColumns func(*catalog.Catalog, *catalog.View) (string, error)

// WarnOfOmittedCalls adds a warning about the deferred calls that the dump lacks. Package sql, which owns their queues, sets it.
var WarnOfOmittedCalls func(*eval.Context) error

const firstExactTypmod = -2

// selectPrefix makes a query of an expression.
const selectPrefix = "SELECT "

func newDump(c *eval.Context) *dump {
	d := &dump{}
	if len(c.RegionNames) > 1 {
		d.homeNames = c.RegionNames
	}
	for _, t := range c.Catalog.ListTables() {
		for _, column := range t.Columns {
			if getVisibleType(column.Type) != column.Type && !slices.Contains(d.exactTypes, column.Type) {
				d.exactTypes = append(d.exactTypes, column.Type)
			}
		}
	}
	return d
}

// formatName is the function formatName, except that a dump qualifies the names in schema public.
func (s *snapshot) formatName(schema, name string) string {
	if s.dump != nil && schema != CatalogSchema {
		return formatQualifiedName(schema, name)
	}
	return formatName(schema, name)
}

// formatType is the function formatType, except that a dump shows region and personal types.
func (s *snapshot) formatType(typ value.Type) string {
	switch enum := s.catalog.FindEnum(typ); {
	case s.dump == nil:
		return formatType(s.catalog, typ)
	case enum == nil:
		return typ.FormatDeclaration()
	case typ.Kind.IsArray():
		return s.formatName(enum.Schema, enum.Name) + "[]"
	default:
		return s.formatName(enum.Schema, enum.Name)
	}
}

// refuse sets d.err, unless it is set, because cause keeps the dump from reproducing object.
func (d *dump) refuse(object string, cause error) {
	d.err = cmp.Or[error](d.err, sqlerr.NewUnsupported("dumping %s", object).WithDetail("Cause: %s.", sqlerr.Convert(cause).Message).WithHint("Define it again."))
}

// prepareExpression returns the form in a dump of stored.Query, an expression of t that prefix and suffix make a query.
func (s *snapshot) prepareExpression(t *catalog.Table, stored catalog.View, prefix, suffix string) string {
	stored.Query = prefix + stored.Query + suffix
	query := s.fixBinding(stored, `an expression of table "`+t.Name+`"`)
	return strings.TrimPrefix(qualifyQuery(s.catalog, selectPrefix+query[len(prefix):len(query)-len(suffix)]), selectPrefix)
}

func (s *snapshot) prepareCondition(t *catalog.Table, trigger *catalog.Trigger) string {
	if trigger.Condition == "" {
		return ""
	}
	stored := catalog.View{Query: trigger.Condition, TimeZone: trigger.TimeZone, ClusterVersion: trigger.ClusterVersion}
	return s.prepareExpression(t, stored, selectPrefix, formatTriggerSuffix(t))
}

// fixBinding returns the query of view, a definition of object, with the calls and the literals that it has in this cluster.
func (s *snapshot) fixBinding(view catalog.View, object string) string {
	var err error
	if view.Query, err = qualifyBoundCalls(s.catalog, &view); err != nil {
		s.dump.refuse(object, err)
	}
	return s.addLiteralOffsets(&view, object)
}

// prepareTable returns t with the expressions that a dump shows.
func (s *snapshot) prepareTable(t *catalog.Table) *catalog.Table {
	t = t.Clone()
	name := formatQualifiedName(t.Schema, t.Name)
	prepare := func(expression *string, timeZone, prefix, suffix string) {
		if *expression != "" {
			// These expressions call no routine.
			qualified := strings.TrimPrefix(qualifyBuiltinCalls(selectPrefix+*expression, listAmbiguousCalls(s.catalog, selectPrefix+*expression)), selectPrefix)
			*expression = s.prepareExpression(t, catalog.View{Query: qualified, TimeZone: timeZone}, prefix, suffix)
		}
	}
	for i, column := range t.Columns {
		prepare(&t.Columns[i].Default, column.DefaultTimeZone, selectPrefix+"CAST(", "\nAS "+s.formatType(column.Type.GetBase())+")")
	}
	for i, check := range t.Checks {
		prepare(&t.Checks[i].Expression, check.TimeZone, selectPrefix, "\nFROM "+name)
	}
	for i := range t.Triggers {
		t.Triggers[i].Condition = s.prepareCondition(t, &t.Triggers[i])
	}
	for i, original := range t.Indexes {
		index := new(*original)
		t.Indexes[i], index.Keys = index, slices.Clone(index.Keys)
		prepare(&index.Predicate, index.TimeZone, selectPrefix, "\nFROM "+name)
		for position := range index.Keys {
			prepare(&index.Keys[position].Expression, index.TimeZone, selectPrefix, "\nFROM "+name)
		}
	}
	return t
}

// hideLaterColumns returns a query that means with the current columns what that of view means with its own. After an error it
// returns view.Query.
func hideLaterColumns(c *catalog.Catalog, view *catalog.View) (string, error) {
	if len(view.InputColumnCounts) == 0 && !slices.ContainsFunc(c.ListTables(), func(t *catalog.Table) bool { return view.CountVisibleFields(t) < t.FieldCount }) {
		return view.Query, nil
	}
	query, err := HideLaterColumns(c, view)
	return cmp.Or(query, view.Query), err
}

// prepareView returns the view of object with a query that gives exactly its rows and columns, under their names.
func (s *snapshot) prepareView(object *catalog.Object) *catalog.View {
	view, description := new(*object.View), `view "`+object.Name+`"`
	view.Query = qualifyQuery(s.catalog, s.fixBinding(*view, description))
	var err error
	if view.Query, err = hideLaterColumns(s.catalog, view); err != nil {
		s.dump.refuse(description+", which predates a column,", err)
	}
	if view.HasAliases {
		var names []string
		for _, column := range view.Columns {
			names = append(names, column.Name)
		}
		view.Query = "SELECT * FROM (" + view.Query + ") original (" + joinQuoted(names, builtin.QuoteIdentifier) + ")"
	}
	return view
}

// markInlineConstraints selects the constraints that must be part of CREATE TABLE: the primary key gives a table its homes, and
// a subject link gives personal columns their data subject. pg_dump would add them after the rows.
func (s *snapshot) markInlineConstraints() {
	for _, k := range slices.Clone(s.constraints) {
		isLink := k.foreignKey != nil && k.foreignKey.IsSubjectLink &&
			slices.ContainsFunc(s.catalog.ListErasedTables(s.catalog.GetTable(k.owner.table.ID)), (*catalog.Table).HasPersonalColumn)
		if k.kind != primaryKeyKind && !isLink {
			continue
		}
		k.isInline = true
		if index := k.index; !index.isInline {
			index.isInline = true
			position := slices.IndexFunc(s.constraints, func(other *constraint) bool { return other.index == index && other.foreignKey == nil })
			if position < 0 {
				position = len(s.constraints)
				s.addConstraint(&constraint{name: index.name, kind: uniqueKind, owner: index.owner, keyNumbers: index.keyNumbers, index: index})
			}
			s.constraints[position].isInline = true
		}
	}
}

// listLinkedTables returns the OIDs of the tables at both ends of the inline subject links, sorted.
func (s *snapshot) listLinkedTables() []uint32 {
	isLinked := map[uint32]bool{}
	for _, k := range s.constraints {
		if k.isInline && k.foreignKey != nil {
			isLinked[k.owner.oid], isLinked[k.index.owner.oid] = true, true
		}
	}
	return slices.Sorted(maps.Keys(isLinked))
}
