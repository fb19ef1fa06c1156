package catalog

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// TableKind says how a table's rows find their home.
type TableKind uint8

const (
	// HomedByColumn tables name each row's home in PrimaryKey[0], a column of type region.
	HomedByColumn TableKind = iota
	// HomedInRegion tables keep all rows in Table.Home, the region that created them.
	HomedInRegion
	// Global tables keep all rows in txn.Global.
	Global
)

// HomeOption is the option of CREATE TABLE that sets Table.Home.
const HomeOption = "home"

// Table defines a table. Columns are identified by ordinal: their index in Columns.
type Table struct {
	ID     txn.RelationID
	Schema string
	Name   string
	// Version changes with the table, with its indexes, and with every table that references it
	// directly or transitively, because deletes and erasures reach those tables.
	Version Version `json:"-"`
	Kind    TableKind
	// Home owns all rows unless Kind is HomedByColumn.
	Home    txn.Home
	Columns []Column
	// FieldCount is the number of row fields that have been assigned. Numbers are never reused.
	FieldCount int
	// PrimaryKey lists the key's ordinals, including the home column if there is one.
	PrimaryKey []int
	// PrimaryKeyName is "" if the table was declared without a key. Its key is then a hidden row ID,
	// which is the last column.
	PrimaryKeyName string
	// Indexes lists the secondary indexes, building ones included, in creation order.
	Indexes []*Index
	// Checks is sorted by name, the order in which PostgreSQL evaluates them.
	Checks      []Check
	ForeignKeys []ForeignKey
	// Triggers is sorted by name, the order in which they fire.
	Triggers []Trigger `json:",omitempty"`
	// Subject is the table at the end of this table's subject links, or ID itself. It holds the data subjects
	// of this table's rows, unless it has an owner link.
	Subject txn.RelationID
	Grants  Grants `json:",omitempty"`
	Comment string `json:",omitempty"`
	// SkipsForeignKeys is set by DISABLE TRIGGER ALL. Writes to the table then neither check nor cascade the keys that existed.
	SkipsForeignKeys bool `json:",omitempty"`
	// DisablingCount counts the statements DISABLE TRIGGER ALL from cluster version 5 on.
	DisablingCount int `json:",omitempty"`
	// DroppedPersonalCount counts the personal columns that have been dropped. Each home deletes their values.
	DroppedPersonalCount int `json:",omitempty"`
	// TrackedDropCount counts those that were dropped from cluster version 5 on, and so while DisablingCount was kept.
	TrackedDropCount int `json:",omitempty"`
	// DroppedAttributeNumbers is sorted. It lacks the columns that program versions 1 and 2 dropped, which renumbered the others.
	DroppedAttributeNumbers []int `json:",omitempty"`
	// OriginalID is the ID that the table had before TRUNCATE or a rewrite first replaced it, or 0.
	OriginalID txn.RelationID `json:",omitempty"`
	// OID is the result of Catalog.ComputeTableOID, or 0 if program version 1 or 2 created or last truncated the table.
	OID uint32 `json:",omitempty"`
	// KeylessID is the ID that the table had before ADD PRIMARY KEY, or 0 without one since the last TRUNCATE. It stands in for an OID of 0.
	KeylessID txn.RelationID `json:",omitempty"`
	// LastTruncation is nil if that preceded cluster version 5 or all publications.
	LastTruncation *Truncation `json:",omitempty"`
	// CreatedAt tells the table from one with the same ID in a backup, since a restore returns to earlier IDs. It is 0
	// if program version 1 created the table.
	CreatedAt txn.Time `json:",omitempty"`
	// IsImportLedger means that the table was created as ImportLedgerTable, from cluster version 5 on.
	IsImportLedger bool `json:",omitempty"`
	// HolderGeneration is when the table last changed its HolderSource, or 0.
	HolderGeneration txn.Time `json:",omitempty"`
	// KeepsHolders means that the table still records holders, although its subjects have lost all personal columns.
	KeepsHolders bool `json:",omitempty"`
	// DroppedLinks lists the links that an erasure of a row of this table follows only in backups.
	DroppedLinks []DroppedLink `json:",omitempty"`
	// CopiedFrom is the relation, in Home, whose rows are yet to be inserted under a new primary key, or 0.
	CopiedFrom txn.RelationID `json:",omitempty"`
	// IsLocked means that a staged change excludes all other use of the table.
	IsLocked bool `json:",omitempty"`
	// IsWriteLocked means that a staged change depends on the rows of the table, which is global.
	IsWriteLocked bool `json:",omitempty"`
}

// Column defines a column.
type Column struct {
	Name      string
	Type      value.Type
	IsNotNull bool
	// Default is a SQL expression, or "" for NULL.
	Default string
	// DefaultTimeZone is the time zone of the literals in Default, or "" for UTC.
	DefaultTimeZone string `json:",omitempty"`
	// Field is the column's index in a stored row. It increases with the ordinal, except for a row ID and after a change of type.
	Field int
	// Identity is set for an identity column, whose Default draws from the sequence that it owns.
	Identity Identity `json:",omitempty"`
	// MissingField is the encoded field of the rows that end before Field, or nil for NULL.
	MissingField []byte `json:",omitempty"`
	// FillExpression is the volatile default that existing rows have yet to receive, or "".
	FillExpression  string              `json:",omitempty"`
	FillEnvironment *PendingEnvironment `json:",omitempty"`
	// ConvertedFrom is the column before a change of type, until its values are converted. FillExpression reads that one.
	ConvertedFrom *Column `json:",omitempty"`
	Comment       string  `json:",omitempty"`
	// IsValidatingNotNull means that writers enforce NOT NULL, but that older rows may violate it.
	IsValidatingNotNull bool `json:",omitempty"`
}

// Identity says whether a column is an identity column. The values are those of pg_attribute.attidentity.
type Identity string

// The kinds of identity columns.
const (
	IdentityAlways    Identity = "a"
	IdentityByDefault Identity = "d"
)

// Validity is the state of a CHECK or FOREIGN KEY constraint. Writers enforce it in every state.
type Validity struct {
	// IsValidating means that the existing rows are yet to be validated, and IsNotValid that they need not be.
	IsValidating, IsNotValid bool `json:",omitempty"`
}

// Check is a CHECK constraint.
type Check struct {
	Name string
	// Expression is SQL over the table's columns.
	Expression string
	// TimeZone is the time zone of the literals in Expression, or "" for UTC.
	TimeZone string `json:",omitempty"`
	Validity
	ValidationEnvironment *PendingEnvironment `json:",omitempty"`
	Comment               string              `json:",omitempty"`
	// ClusterVersion is the result of Catalog.GetDefinitionVersion when the constraint was added.
	ClusterVersion clusterversion.Version `json:",omitempty"`
}

// Index defines a secondary index.
type Index struct {
	ID   txn.RelationID
	Name string
	// Columns lists the indexed ordinals. Entries live in the home of their row, so the home column
	// is never a key element, and a search that does not fix the home visits every home.
	Columns  []int
	IsUnique bool
	// IsConstraint marks the index of a UNIQUE constraint, which DROP INDEX refuses to drop.
	IsConstraint bool
	// IsBuilding marks an index that writers maintain but that may lack older rows. Reads must not use it.
	IsBuilding bool
	// IsPersonal marks a unique index with a personal column. It supports only equality on all columns.
	IsPersonal bool
	// BucketField is the hidden row field that holds the hash bucket of a personal index's entry.
	BucketField int
	// Keys is nil if the key is Columns without any option. Otherwise its elements without an Expression are parallel to Columns.
	Keys []IndexKey `json:",omitempty"`
	// Predicate is the WHERE clause, or "". Unless IsSparse is set, a row that fails it still has an entry, which need not be unique
	// and has NULL for each expression.
	Predicate string `json:",omitempty"`
	// IsSparse means that only the rows that satisfy Predicate have entries, and IsOrdered that the options of Keys decide the
	// order of the entries. An index from before cluster version 6 has neither.
	IsSparse, IsOrdered bool `json:",omitempty"`
	// ExcludesOnlyNulls means that Predicate is true for each row that has no NULL in ReadColumns.
	ExcludesOnlyNulls bool `json:",omitempty"`
	// IncludedColumns lists the ordinals of INCLUDE, whose values the entries hold outside their keys.
	IncludedColumns []int `json:",omitempty"`
	// TimeZone is that of the literals in Keys and Predicate, or "" for UTC. ReadColumns lists the ordinals that they read.
	TimeZone    string `json:",omitempty"`
	ReadColumns []int  `json:",omitempty"`
	Comment     string `json:",omitempty"`
	// ClusterVersion is the result of Catalog.GetDefinitionVersion when a computed index was built.
	ClusterVersion clusterversion.Version `json:",omitempty"`
}

// DeleteAction says what the deletion or the update of a referenced row does.
type DeleteAction uint8

const (
	// NoAction fails at the end of the statement if a referencing row has no referenced row.
	NoAction DeleteAction = iota
	// Restrict is NoAction, except that another row cannot take over the referenced key.
	Restrict
	// Cascade deletes the referencing rows, or gives them the updated key.
	Cascade
	// SetNull sets the referencing columns to NULL.
	SetNull
)

// ForeignKey is a FOREIGN KEY constraint of the referencing table.
type ForeignKey struct {
	Name string
	// Columns and ParentColumns are parallel lists of ordinals, in the order of the definition.
	Columns       []int
	Parent        txn.RelationID
	ParentColumns []int
	// ParentIndex is the unique index on ParentColumns, or 0 for the parent's primary key.
	ParentIndex        txn.RelationID
	OnDelete           DeleteAction
	IsUpdateRestricted bool
	// OnUpdate is NoAction if IsUpdateRestricted.
	OnUpdate DeleteAction `json:",omitempty"`
	// NulledPositions lists the indexes into Columns that ON DELETE SET NULL names, or is nil for all.
	NulledPositions                   []int  `json:",omitempty"`
	IsDeferrable, IsInitiallyDeferred bool   `json:",omitempty"`
	Comment                           string `json:",omitempty"`
	// IsSubjectLink means that the key maps this table's home and partition column to the parent's,
	// so that a row belongs to its parent's data subject.
	IsSubjectLink bool
	// IsOwnerLink means that the user declared the key to name the data subject, and that it maps a column
	// outside the primary key to the parent's partition column. The two rows share a home but not a bucket.
	// The table has one key column besides the home, and no subject link.
	IsOwnerLink bool `json:",omitempty"`
	// IsNotSubject means that the user declared the key not to name the data subject.
	IsNotSubject bool `json:",omitempty"`
	// ChildExemption and ParentExemption are Table.GetExemption of the two tables when the key was added.
	ChildExemption, ParentExemption int `json:",omitempty"`
	Validity
}

// GetExemption returns the number that keeps a new key enabled in t until its next DISABLE TRIGGER ALL, or 0 if it needs none.
func (t *Table) GetExemption() int {
	if !t.SkipsForeignKeys {
		return 0
	}
	return t.DisablingCount + 1
}

// FindColumn returns the ordinal of the named column, or -1.
func (t *Table) FindColumn(name string) int {
	return slices.IndexFunc(t.GetVisibleColumns(), func(column Column) bool { return column.Name == name })
}

// HasPrimaryKey reports whether the table has a declared primary key.
func (t *Table) HasPrimaryKey() bool { return t.PrimaryKeyName != "" }

// RowIDColumn is the name of the hidden key column of a table without a primary key.
const RowIDColumn = "\x00row ID"

// GetVisibleColumns returns Columns without the row ID.
func (t *Table) GetVisibleColumns() []Column {
	if last := len(t.Columns) - 1; last >= 0 && t.Columns[last].Name == RowIDColumn {
		return t.Columns[:last]
	}
	return t.Columns
}

// GetHomeColumn returns the ordinal of the column that names a row's home, or -1.
func (t *Table) GetHomeColumn() int {
	if t.Kind != HomedByColumn {
		return -1
	}
	return t.PrimaryKey[0]
}

// GetKeyColumns returns the primary key without the home column. The first is the partition column.
func (t *Table) GetKeyColumns() []int {
	if t.Kind == HomedByColumn {
		return t.PrimaryKey[1:]
	}
	return t.PrimaryKey
}

// HasPersonalColumn reports whether any column has a personal type.
func (t *Table) HasPersonalColumn() bool {
	return slices.ContainsFunc(t.Columns, func(column Column) bool { return column.Type.IsPersonal })
}

// ListMisleadingRegionColumns returns the ordinals of the region columns if t has personal columns and no
// home column. Such a column looks like a row's home, but all values are stored in Home.
func (t *Table) ListMisleadingRegionColumns() (ordinals []int) {
	for ordinal, column := range t.Columns {
		if t.Kind == HomedInRegion && column.Type.Kind == value.Region && t.HasPersonalColumn() {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}

// FindIndex returns the table's index with the given ID, or nil.
func (t *Table) FindIndex(id txn.RelationID) *Index {
	for _, index := range t.Indexes {
		if index.ID == id {
			return index
		}
	}
	return nil
}

// GetColumnNames returns the names of the columns with the given ordinals.
func (t *Table) GetColumnNames(ordinals []int) []string {
	names := make([]string, len(ordinals))
	for i, ordinal := range ordinals {
		names[i] = t.Columns[ordinal].Name
	}
	return names
}

// Clone returns a copy of t whose lists may be edited. The elements of Indexes are still shared.
func (t *Table) Clone() *Table {
	clone := *t
	clone.Columns, clone.Indexes = slices.Clone(t.Columns), slices.Clone(t.Indexes)
	clone.Checks, clone.ForeignKeys = slices.Clone(t.Checks), slices.Clone(t.ForeignKeys)
	clone.DroppedLinks, clone.DroppedAttributeNumbers = slices.Clone(t.DroppedLinks), slices.Clone(t.DroppedAttributeNumbers)
	clone.Triggers = slices.Clone(t.Triggers)
	return &clone
}
