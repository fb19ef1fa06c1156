// Package catalog holds the definitions of tables, indexes and routines, and stores them as rows of
// home txn.Global. A Catalog and everything that it returns are immutable and safe to share.
package catalog

import (
	"cmp"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// The schemas that hold user objects. Unqualified names refer to PublicSchema.
const (
	PublicSchema = "public"
	GlobalSchema = "global"
)

// FirstRelationID is the ID of the first user relation. Lower IDs are reserved for system rows.
const FirstRelationID = txn.FirstUserRelationID

// Version identifies a state of the catalog, or the state in which an object last changed. It is a
// change counter in the high 24 bits and a hash of all changes in the low 40. Versions thus increase,
// and the catalog of a transaction that rolls back is not mistaken for the next committed one.
// The empty catalog has version 0.
type Version uint64

const versionHashBits = 40

type qualifiedName struct{ schema, name string }

func qualifyName(schema, name string) qualifiedName {
	return qualifiedName{cmp.Or(schema, PublicSchema), name}
}

func (n qualifiedName) compare(other qualifiedName) int {
	return cmp.Or(cmp.Compare(n.schema, other.schema), cmp.Compare(n.name, other.name))
}

// Catalog is one state of all definitions.
type Catalog struct {
	Version Version
	// Stage is the schema change in progress, or nil.
	Stage *Stage
	// RestoreID names the restore in progress, or is "".
	RestoreID string
	// ClusterVersion is the version of every program that is compiled against the catalog.
	ClusterVersion clusterversion.Version

	nextID    txn.RelationID
	tables    map[txn.RelationID]*Table
	routines  map[qualifiedName]*Routine
	sequences map[qualifiedName]*Sequence
	roles     map[string]*Role
	// objects is keyed by the key of an object's row.
	objects map[string]*Object
	history []HistoryEvent
	// validations is empty in a committed catalog.
	validations []*DroppedValidation

	// The remaining members derive from tables and history.
	keyLosses       []HistoryEvent
	retainedIndexes []HistoryEvent
	endedOwnerLinks map[TableIdentity][]HistoryEvent
	sortedTables    []*Table
	// relations maps the name of a table, an index or a primary key to its table, since all three
	// share one namespace.
	relations   map[qualifiedName]*Table
	indexOwners map[txn.RelationID]*Table
	children    map[txn.RelationID][]*Table
	identities  map[TableIdentity]*Table
	// adoptedBackupTimes is the result of indexAdoptedBackups.
	adoptedBackupTimes map[txn.Time]txn.Time

	backupTables    backupTableCache
	publishedTables publishedTableCache
}

// NewEmpty returns the catalog of a new database.
func NewEmpty() *Catalog {
	return &Catalog{ClusterVersion: clusterversion.First, nextID: FirstRelationID, roles: newPredefinedRoles(), objects: map[string]*Object{}, sequences: map[qualifiedName]*Sequence{}, tables: map[txn.RelationID]*Table{}, routines: map[qualifiedName]*Routine{}}
}

// buildLookupMaps derives the members of c from those of base, whose tables it has with the same names and keys. changed
// holds the tables of c that base lacks or has another copy of, in the order of their IDs.
func (c *Catalog) buildLookupMaps(base *Catalog, changed []*Table) {
	c.keyLosses, c.endedOwnerLinks = nil, map[TableIdentity][]HistoryEvent{}
	for _, event := range c.history {
		if event.Kind == KeysLost {
			c.keyLosses = append(c.keyLosses, event)
		} else if link := event.Link; (event.Kind == LinkRemoved || event.Kind == LinkWithdrawn) && link.OwnerField >= 0 {
			c.endedOwnerLinks[link.Child] = append(c.endedOwnerLinks[link.Child], event)
		}
	}
	c.retainedIndexes, c.adoptedBackupTimes = findRetainedIndexes(c.history), c.indexAdoptedBackups()
	c.sortedTables = slices.Clone(base.sortedTables)
	c.relations, c.indexOwners = cloneMap(base.relations), cloneMap(base.indexOwners)
	c.children, c.identities = map[txn.RelationID][]*Table{}, cloneMap(base.identities)
	for parent, children := range base.children {
		c.children[parent] = slices.Clone(children)
	}
	for _, table := range changed {
		c.sortedTables = putSorted(c.sortedTables, table)
		c.identities[table.GetIdentity()] = table
		c.relations[qualifyName(table.Schema, table.Name)] = table
		if table.HasPrimaryKey() {
			c.relations[qualifyName(table.Schema, table.PrimaryKeyName)] = table
		}
		for _, index := range table.Indexes {
			c.relations[qualifyName(table.Schema, index.Name)] = table
			c.indexOwners[index.ID] = table
		}
		for _, key := range table.ForeignKeys {
			c.children[key.Parent] = putSorted(c.children[key.Parent], table)
		}
	}
}

func (c *Catalog) rebuildLookupMaps() {
	c.buildLookupMaps(&Catalog{}, slices.SortedFunc(maps.Values(c.tables), compareIDs))
}

func compareIDs(a, b *Table) int { return cmp.Compare(a.ID, b.ID) }

// putSorted inserts table into sorted, or replaces the element with its ID.
func putSorted(sorted []*Table, table *Table) []*Table {
	index, isFound := slices.BinarySearchFunc(sorted, table, compareIDs)
	if !isFound {
		return slices.Insert(sorted, index, table)
	}
	sorted[index] = table
	return sorted
}

// cloneMap is maps.Clone, except that its result is never nil.
func cloneMap[K comparable](original map[K]*Table) map[K]*Table {
	if original == nil {
		return map[K]*Table{}
	}
	return maps.Clone(original)
}

// FindTable returns the named table, or nil. An empty schema means PublicSchema, here and below.
func (c *Catalog) FindTable(schema, name string) *Table {
	if table := c.FindRelationOwner(schema, name); table != nil && table.Name == name {
		return table
	}
	return nil
}

// ResolveTable is FindTable, with PostgreSQL's 42P01 for a missing table.
func (c *Catalog) ResolveTable(schema, name string) (*Table, error) {
	if table := c.FindTable(schema, name); table != nil {
		return table, nil
	}
	if schema != "" {
		name = schema + "." + name
	}
	return nil, sqlerr.New(sqlerr.UndefinedTable, `relation "%s" does not exist`, name)
}

// FindRelationOwner returns the table that has the given name, or whose index or primary key has it.
func (c *Catalog) FindRelationOwner(schema, name string) *Table {
	return c.relations[qualifyName(schema, name)]
}

// GetTable returns the table with the given ID, or nil.
func (c *Catalog) GetTable(id txn.RelationID) *Table { return c.tables[id] }

// GetIndex returns the index with the given ID and its table, or nil for both.
func (c *Catalog) GetIndex(id txn.RelationID) (*Table, *Index) {
	table := c.indexOwners[id]
	if table == nil {
		return nil, nil
	}
	return table, table.FindIndex(id)
}

// ListTables returns all tables in creation order. The caller must not modify the list.
func (c *Catalog) ListTables() []*Table { return c.sortedTables }

// ListChildren returns the tables that have a foreign key to parent, in creation order. The caller
// must not modify the list.
func (c *Catalog) ListChildren(parent txn.RelationID) []*Table { return c.children[parent] }

// IsDropped reports whether id belonged to a table or index that has been dropped. DDL cannot touch
// homed rows, so the rows of such a relation remain until storage discards them. A RetainedIndex does not count.
func (c *Catalog) IsDropped(id txn.RelationID) bool {
	return id >= FirstRelationID && id < c.nextID && c.tables[id] == nil && c.indexOwners[id] == nil && !c.isRetained(id) // a sequence has no rows under its ID
}

// ListDropped returns the IDs for which IsDropped is true, in order.
func (c *Catalog) ListDropped() (ids []txn.RelationID) {
	for id := FirstRelationID; id < c.nextID; id++ {
		if c.IsDropped(id) {
			ids = append(ids, id)
		}
	}
	return ids
}

// FindRoutine returns the named function or procedure, or nil.
func (c *Catalog) FindRoutine(schema, name string) *Routine {
	return c.routines[qualifyName(schema, name)]
}

// ListRoutines returns all routines, sorted by schema and name.
func (c *Catalog) ListRoutines() []*Routine {
	routines := make([]*Routine, 0, len(c.routines))
	for _, name := range slices.SortedFunc(maps.Keys(c.routines), qualifiedName.compare) {
		routines = append(routines, c.routines[name])
	}
	return routines
}
