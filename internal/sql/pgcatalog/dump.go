package pgcatalog

import (
	"cmp"
	"maps"
	"regexp"
	"slices"
	"strings"

	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/sql/value/datetime"
)

// This file and dump_rows.go present the catalog to pg_dump, so that its output restores homes, personal types and data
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

const firstExactTypmod = -2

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

// localTimePattern matches a date or a timestamp without an offset.
var localTimePattern = regexp.MustCompile(`^\s*\d{4}-\d+-\d+([ T]+[\d:.]+)?\s*$`)

// checkTimeZone sets d.err if a literal of query may be a timestamptz in timeZone. The restoring session has another zone.
func (d *dump) checkTimeZone(query, timeZone, object string) {
	zoneName := datetime.GetZoneName(getResult(value.LoadTimeZone(cmp.Or(timeZone, "UTC"))))
	parser.Walk(getResult(parser.ParseTree(query)), func(message proto.Message) bool {
		if constant, isConstant := message.(*pg_query.A_Const); isConstant && localTimePattern.MatchString(constant.GetSval().GetSval()) && zoneName != "UTC" {
			d.err = cmp.Or[error](d.err, sqlerr.NewUnsupported("dumping %s, which has a date or time literal in the time zone %s,", object, zoneName).
				WithHint("Define it again in a session whose time zone is UTC, or give the literal an offset."))
		}
		return true
	})
}

// prepareTable returns t with the expressions that a dump shows.
func (s *snapshot) prepareTable(t *catalog.Table) *catalog.Table {
	t = t.Clone()
	hasZonedColumn := slices.ContainsFunc(t.Columns, func(column catalog.Column) bool { return column.Type.Kind == value.Timestamptz })
	prepare := func(expression *string, timeZone string, dependsOnZone bool) {
		const prefix = "SELECT "
		if *expression == "" {
			return
		} else if dependsOnZone {
			s.dump.checkTimeZone(prefix+*expression, timeZone, `an expression of table "`+t.Name+`"`)
		}
		*expression = strings.TrimPrefix(qualifyQuery(s.catalog, prefix+*expression), prefix)
	}
	for i, column := range t.Columns {
		prepare(&t.Columns[i].Default, column.DefaultTimeZone, column.Type.Kind == value.Timestamptz)
	}
	for i, check := range t.Checks {
		prepare(&t.Checks[i].Expression, check.TimeZone, hasZonedColumn)
	}
	for i, trigger := range t.Triggers {
		prepare(&t.Triggers[i].Condition, trigger.TimeZone, hasZonedColumn)
	}
	for i, original := range t.Indexes {
		index := new(*original)
		t.Indexes[i], index.Keys = index, slices.Clone(index.Keys)
		prepare(&index.Predicate, index.TimeZone, hasZonedColumn)
		for position := range index.Keys {
			prepare(&index.Keys[position].Expression, index.TimeZone, hasZonedColumn)
		}
	}
	return t
}

// prepareView returns the view of object with a query that gives exactly its columns, under their names.
func (s *snapshot) prepareView(object *catalog.Object) *catalog.View {
	view, description := new(*object.View), `view "`+object.Name+`"`
	s.dump.checkTimeZone(view.Query, view.TimeZone, description)
	view.Query = qualifyQuery(s.catalog, view.Query)
	var names []string
	for _, column := range view.Columns {
		names = append(names, column.Name)
	}
	var hasStar, comparesRows bool
	parser.Walk(getResult(parser.ParseTree(view.Query)), func(message proto.Message) bool {
		switch node := message.(type) {
		case *pg_query.A_Star:
			hasStar = true
		case *pg_query.SelectStmt:
			comparesRows = comparesRows || node.Larg != nil || len(node.DistinctClause) > 0
		}
		return true
	})
	// The view does not see the columns that were added after it, but its restored query would.
	hasGrownStar := hasStar && (len(view.InputColumnCounts) > 0 || slices.ContainsFunc(s.catalog.ListTables(), func(t *catalog.Table) bool {
		return slices.ContainsFunc(t.GetVisibleColumns(), func(column catalog.Column) bool { return column.Field >= view.CountVisibleFields(t) })
	}))
	switch columnList := joinQuoted(names, builtin.QuoteIdentifier); {
	case hasGrownStar && (view.HasAliases || comparesRows):
		s.dump.err = cmp.Or[error](s.dump.err, sqlerr.NewUnsupported("dumping %s, whose * predates a column,", description).WithHint("Define it again."))
	case hasGrownStar:
		view.Query = "SELECT " + columnList + " FROM (" + view.Query + ") original"
	case view.HasAliases:
		view.Query = "SELECT * FROM (" + view.Query + ") original (" + columnList + ")"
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
