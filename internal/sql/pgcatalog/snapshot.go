package pgcatalog

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"sync"

	"github.com/cespare/xxhash/v2"
	pg_query "github.com/pganalyze/pg_query_go/v6"
	"google.golang.org/protobuf/proto"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/cache"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Fixed OIDs. Those that PostgreSQL fixes too have its values.
const (
	heapOID             = 2
	adminRoleOID        = 10
	sqlLanguageOID      = 14
	defaultCollationOID = 100
	btreeOID            = 403
	defaultSpaceOID     = 1663
	plpgsqlLanguageOID  = 13000
	firstSystemViewOID  = 12000
	databaseOID         = 16383

	// Objects without a relation ID get an OID from firstHashedOID up to twice that, which fits an integer.
	firstHashedOID = 1 << 30
)

const databaseName = "domicile"

var schemaOIDs = map[string]uint32{CatalogSchema: 11, catalog.PublicSchema: 2200, InformationSchema: 13001, catalog.GlobalSchema: 13002}

// The values of pg_class.relkind and of pg_constraint.contype.
const (
	tableKind, indexKind, sequenceKind, viewKind          = "r", "i", "S", "v"
	primaryKeyKind, uniqueKind, checkKind, foreignKeyKind = "p", "u", "c", "f"
)

// class is a table, a view, an index or a sequence.
type class struct {
	oid                uint32
	schema, name, kind string
	columns            []catalog.Column
	// table is set for a user's table, view for a user's view, and sequence for a sequence.
	view     *catalog.View
	table    *catalog.Table
	sequence *catalog.Sequence
	// The remaining fields describe an index. keyNumbers holds attribute numbers of owner, or 0 for an expression.
	// keys is parallel to it.
	keys       []catalog.IndexKey
	predicate  string
	owner      *class
	keyNumbers []int
	// includedNumbers holds those of INCLUDE, whose columns follow those of the keys.
	includedNumbers     []int
	isUnique, isPrimary bool
	// isInline is set for the index of an inline constraint.
	isInline bool
}

type constraint struct {
	oid        uint32
	name, kind string
	owner      *class
	keyNumbers []int
	// index enforces a unique or primary key, or the key that a foreign key references.
	index      *class
	foreignKey *catalog.ForeignKey
	expression string
	isNotValid bool
	// isInline is set by markInlineConstraints.
	isInline bool
	comment  string
}

type routine struct {
	oid uint32
	*catalog.Routine
	snapshot *snapshot
}

// snapshot is one catalog with OIDs. It is immutable and goroutine-safe.
type snapshot struct {
	catalog *catalog.Catalog
	// dump is nil outside a dump.
	dump *dump
	// version selects the rows that a program of that version sees.
	version       builtin.ProgramVersion
	classes       []*class
	classesByName map[string][]*class
	constraints   []*constraint
	routines      []*routine
	triggers      []*trigger
	roleOIDs      map[string]uint32
	schemaOIDs    map[string]uint32
	descriptions  []description
	// objects maps an OID to a *class, a *constraint, a *routine, a *trigger or a *catalog.Role.
	objects map[uint32]any
	rows    map[*Relation]func() [][]value.Value
	// rowIndexes maps a rowIndexKey to the function that returns its rowIndex.
	rowIndexes *sync.Map
}

// snapshots is keyed by the address of the catalog, which its entry keeps from being reused.
var snapshots = cache.New[*snapshot](8)

func loadSnapshot(c *eval.Context) (*snapshot, error) {
	// This read makes the transaction's snapshot cover the catalog.
	if _, err := catalog.ReadVersion(c.Store); err != nil {
		return nil, err
	}
	key := fmt.Sprintf("%p %v", c.Catalog, c.ProgramVersion)
	if c.IsDump {
		key += fmt.Sprint(" dump ", c.RegionNames)
	}
	s, isCached := snapshots.Get(key)
	if !isCached {
		s = newSnapshot(c)
		snapshots.Put(key, s, 1)
	}
	if s.dump != nil {
		return s, s.dump.err
	}
	return s, nil
}

func newSnapshot(context *eval.Context) *snapshot {
	c, version := context.Catalog, context.ProgramVersion
	s := &snapshot{catalog: c, version: version, roleOIDs: map[string]uint32{}, objects: map[uint32]any{}, rows: map[*Relation]func() [][]value.Value{}}
	s.rowIndexes, s.classesByName = &sync.Map{}, map[string][]*class{}
	if context.IsDump {
		s.dump = newDump(context)
	}
	for i, r := range listRelations(version) {
		if r.isOnlyForDump && s.dump == nil {
			continue
		}
		s.rows[r] = sync.OnceValue(func() [][]value.Value { return r.buildRows(s) })
		system := &class{oid: cmp.Or(r.oid, firstSystemViewOID+uint32(i)), schema: r.Schema, name: r.name, kind: tableKind, columns: r.Columns}
		if s.addClass(system); r.isView {
			system.kind = viewKind
		}
	}
	s.addObjects()
	var tables []*catalog.Table
	for _, table := range c.ListTables() {
		if c.Stage == nil && table.HasPendingWork() && !version.IsBeforeVersion3 {
			table = table.Publish() // without a staged change, that work is the transaction's own
		}
		if s.dump != nil {
			table = s.prepareTable(table)
		}
		s.addTable(table)
		tables = append(tables, table)
	}
	for _, table := range tables {
		s.addForeignKeys(table)
	}
	if s.dump != nil {
		s.markInlineConstraints()
	}
	for _, sequence := range c.ListSequences() {
		s.addClass(&class{oid: GetRelationOID(sequence.ID), schema: sequence.Schema, name: sequence.Name, kind: sequenceKind, sequence: sequence})
	}
	for _, definition := range c.ListRoutines() {
		r := &routine{s.allocateOID("routine", definition.Schema, definition.Name), definition, s}
		s.routines, s.objects[r.oid] = append(s.routines, r), r
		s.addDescription(description{routineCatalogOID, r.oid, 0, r.Comment})
	}
	for _, role := range c.ListVisibleRoles(s.version.IsBeforeVersion4) {
		oid := s.allocateOID("role", role.Name)
		if role.Name == catalog.AdminRole {
			oid = adminRoleOID
		}
		s.roleOIDs[role.Name], s.objects[oid] = oid, role
	}
	return s
}

// GetTableOID returns the OID of table, which only TRUNCATE changes.
func GetTableOID(table *catalog.Table) uint32 {
	return table.GetClassOID()
}

// GetRelationOID returns the OID of an index or a sequence.
func GetRelationOID(id txn.RelationID) uint32 { return catalog.FirstRelationOID + uint32(id) }

// allocateOID returns an unused OID that depends only on identity, unless two hashes collide.
func (s *snapshot) allocateOID(identity ...any) uint32 {
	for hash := xxhash.Sum64String(fmt.Sprintln(identity...)); ; hash++ {
		if oid := firstHashedOID + uint32(hash%firstHashedOID); s.objects[oid] == nil {
			return oid
		}
	}
}

func (s *snapshot) addClass(added *class) *class {
	s.classes, s.objects[added.oid] = append(s.classes, added), added
	s.classesByName[added.name] = append(s.classesByName[added.name], added)
	return added
}

func (s *snapshot) addConstraint(k *constraint) {
	k.oid = s.allocateOID("constraint", k.owner.oid, k.name)
	s.constraints, s.objects[k.oid] = append(s.constraints, k), k
	s.addDescription(description{constraintCatalogOID, k.oid, 0, k.comment})
}

// getObject returns the object with that OID, or nil if there is none of type T.
func getObject[T any](s *snapshot, oid uint32) *T {
	object, _ := s.objects[oid].(*T)
	return object
}

func (c *class) getAttributeNumber(ordinal int) int {
	if c.table == nil {
		return ordinal + 1
	}
	return c.table.GetAttributeNumber(ordinal)
}

func listAttributeNumbers(table *catalog.Table, ordinals []int) []int {
	numbers := make([]int, len(ordinals))
	for i, ordinal := range ordinals {
		numbers[i] = table.GetAttributeNumber(ordinal)
	}
	return numbers
}

// addTable leaves out the indexes and constraints that a schema change has not published yet.
func (s *snapshot) addTable(table *catalog.Table) {
	owner := s.addClass(&class{
		oid: GetTableOID(table), schema: table.Schema, name: table.Name, kind: tableKind, columns: table.GetVisibleColumns(), table: table,
	})
	s.addDescription(description{classCatalogOID, owner.oid, 0, table.Comment})
	s.addTriggers(owner)
	for ordinal, column := range owner.columns {
		s.addDescription(description{classCatalogOID, owner.oid, table.GetAttributeNumber(ordinal), column.Comment})
	}
	addIndex := func(oid uint32, definition *catalog.Index, constraintKind string) {
		name := definition.Name
		index := s.addClass(&class{
			oid: oid, schema: table.Schema, name: name, kind: indexKind,
			owner: owner, predicate: definition.Predicate, isUnique: definition.IsUnique, isPrimary: constraintKind == primaryKeyKind,
		})
		index.setKeys(definition)
		s.addDescription(description{classCatalogOID, oid, 0, definition.Comment})
		if constraintKind != "" {
			s.addConstraint(&constraint{name: name, kind: constraintKind, owner: owner, keyNumbers: index.keyNumbers, index: index})
		}
	}
	if table.HasPrimaryKey() {
		addIndex(s.allocateOID("primary key", table.ID), &catalog.Index{Name: table.PrimaryKeyName, Columns: table.PrimaryKey, IsUnique: true}, primaryKeyKind)
	}
	for _, index := range table.Indexes {
		constraintKind := ""
		if index.IsConstraint {
			constraintKind = uniqueKind
		}
		if !index.IsBuilding {
			addIndex(GetRelationOID(index.ID), index, constraintKind)
		}
	}
	for _, check := range table.Checks {
		if !check.IsValidating {
			s.addConstraint(&constraint{
				name: check.Name, kind: checkKind, owner: owner, expression: check.Expression, isNotValid: check.IsNotValid, comment: check.Comment,
				keyNumbers: listAttributeNumbers(table, listReadOrdinals(table, check.Expression)),
			})
		}
	}
}

// setKeys sets the columns, keys and keyNumbers of c, an index.
func (c *class) setKeys(definition *catalog.Index) {
	table := c.owner.table
	ordinals := definition.ListKeyOrdinals(table)
	c.keys = make([]catalog.IndexKey, len(ordinals))
	copy(c.keys, definition.Keys)
	for position, ordinal := range ordinals {
		column, number := catalog.Column{Name: "expr", Type: c.keys[position].Type}, 0
		if ordinal < len(table.Columns) {
			column.Name, column.Type, number = table.Columns[ordinal].Name, table.Columns[ordinal].Type, table.GetAttributeNumber(ordinal)
		}
		c.columns, c.keyNumbers = append(c.columns, column), append(c.keyNumbers, number)
	}
	c.includedNumbers = listAttributeNumbers(table, definition.IncludedColumns)
	for _, ordinal := range definition.IncludedColumns {
		c.columns = append(c.columns, catalog.Column{Name: table.Columns[ordinal].Name, Type: table.Columns[ordinal].Type})
	}
}

func (s *snapshot) addForeignKeys(table *catalog.Table) {
	for i, key := range table.ForeignKeys {
		if key.IsValidating {
			continue
		}
		index := getObject[class](s, GetRelationOID(key.ParentIndex))
		if key.ParentIndex == 0 {
			parent := s.catalog.GetTable(key.Parent)
			index = s.findClass(parent.Schema, parent.PrimaryKeyName)
		}
		s.addConstraint(&constraint{
			name: key.Name, kind: foreignKeyKind, owner: getObject[class](s, GetTableOID(table)), keyNumbers: listAttributeNumbers(table, key.Columns),
			index: index, foreignKey: &table.ForeignKeys[i], isNotValid: key.IsNotValid, comment: key.Comment,
		})
	}
}

// listReadOrdinals returns the columns that a stored expression reads, in order.
func listReadOrdinals(table *catalog.Table, expression string) (ordinals []int) {
	parser.Walk(getResult(parser.ParseTree("SELECT "+expression)), func(message proto.Message) bool {
		if reference, isColumn := message.(*pg_query.ColumnRef); isColumn {
			ordinals = append(ordinals, table.FindColumn(reference.Fields[len(reference.Fields)-1].GetString_().GetSval()))
		}
		return true
	})
	slices.Sort(ordinals)
	return slices.DeleteFunc(slices.Compact(ordinals), func(ordinal int) bool { return ordinal < 0 })
}

// isVisible reports whether an unqualified name finds the objects of schema.
func isVisible(schema string) bool { return schema == CatalogSchema || schema == catalog.PublicSchema }

// findClass returns the named class, or nil. schema is "" for an unqualified name.
func (s *snapshot) findClass(schema, name string) *class {
	for _, candidate := range s.classesByName[name] {
		if candidate.schema == schema || schema == "" && isVisible(candidate.schema) {
			return candidate
		}
	}
	return nil
}

// listClasses returns the classes whose kind is one of the letters of kinds.
func (s *snapshot) listClasses(kinds string) []*class {
	return slices.DeleteFunc(slices.Clone(s.classes), func(candidate *class) bool { return !strings.Contains(kinds, candidate.kind) })
}

func (c *class) listColumnNames(numbers []int) []string {
	names := make([]string, len(numbers))
	for i, number := range numbers {
		names[i] = c.columns[c.table.GetAttributeOrdinal(number)].Name
	}
	return names
}
