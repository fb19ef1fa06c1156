package catalog

import (
	"cmp"
	"maps"
	"slices"
	"strings"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ObjectKind is the SQL name of the kind of an Object. Each kind has its own namespace, except that views share that of tables.
type ObjectKind string

// The kinds of objects.
const (
	SchemaObject    ObjectKind = "schema"
	ExtensionObject ObjectKind = "extension"
	EnumObject      ObjectKind = "type"
	ViewObject      ObjectKind = "view"
)

// DumpExtension is an extension that every database has. Only the output of pg_dump names it.
const DumpExtension = "domicile"

// FirstRelationOID plus a relation ID is the OID of an Object, an index, a sequence, or a table without a Table.OID.
const FirstRelationOID = value.FirstUserOID

// Object is a definition that has no rows. The Schema of a schema or an extension is PublicSchema.
type Object struct {
	Kind         ObjectKind
	Schema, Name string
	// OID is also the Modifier of an enum type. The next OID is that of its array type.
	OID     uint32
	Version Version `json:"-"`
	Comment string  `json:",omitempty"`
	// Labels lists the values of an enum type, in order.
	Labels []EnumLabel `json:",omitempty"`
	View   *View       `json:",omitempty"`
	// Publication is set for a PublicationObject.
	Publication *Publication `json:",omitempty"`
}

// EnumLabel is a value of an enum type. Rows store both members, so neither can change.
type EnumLabel struct {
	Text    string
	SortKey int64
}

// View is the definition of a ViewObject.
type View struct {
	// Query is a SELECT, and TimeZone is that of its literals, or "" for UTC.
	Query, TimeZone string
	Columns         []Column
	// FieldCounts has the FieldCount that each table of Query had, by its qualified name. Query does not see later columns.
	FieldCounts map[string]int
	// Inputs describes the columns that Query uses. No DDL may change it.
	Inputs []string
	// HasAliases means that CREATE VIEW has listed the names of Columns.
	HasAliases bool `json:",omitempty"`
	// InputViewOIDs lists the views that Query names.
	InputViewOIDs []uint32 `json:",omitempty"`
	// InputColumnCounts has the number of columns that Query sees of each of those that has gained some since.
	InputColumnCounts map[uint32]int `json:",omitempty"`
	// ClusterVersion is the result of Catalog.GetDefinitionVersion when Query was defined.
	ClusterVersion clusterversion.Version `json:",omitempty"`
}

// FormatViewKey returns the key of t in View.FieldCounts.
func (t *Table) FormatViewKey() string {
	return `"` + strings.ReplaceAll(t.Schema, `"`, `""`) + `".` + t.Name
}

// CountVisibleFields returns the number of leading fields of t that the query of v sees.
func (v *View) CountVisibleFields(t *Table) int {
	if count, isKnown := v.FieldCounts[t.FormatViewKey()]; isKnown {
		return count
	}
	return t.FieldCount
}

// IsInputColumnHidden reports whether input, a view that v reads, has gained the column with the given ordinal after v was defined.
func (v *View) IsInputColumnHidden(input *Object, ordinal int) bool {
	count, hasGrown := v.InputColumnCounts[input.OID]
	return hasGrown && ordinal >= count
}

// GetType returns the type of an EnumObject.
func (o *Object) GetType() value.Type { return value.Type{Kind: value.Enum, Modifier: int32(o.OID)} }

// FindLabel returns the index of text in o.Labels, or -1.
func (o *Object) FindLabel(text string) int {
	return slices.IndexFunc(o.Labels, func(label EnumLabel) bool { return label.Text == text })
}

func newObjectKey(kind ObjectKind, schema, name string) string {
	return string(newKey(objectElement).AppendString(string(kind)).AppendString(cmp.Or(schema, PublicSchema)).AppendString(name))
}

func (o *Object) getKey() string { return newObjectKey(o.Kind, o.Schema, o.Name) }

// FindObject returns the named object, or nil.
func (c *Catalog) FindObject(kind ObjectKind, schema, name string) *Object {
	return c.objects[newObjectKey(kind, schema, name)]
}

// ListObjects returns the objects of one kind, in creation order.
func (c *Catalog) ListObjects(kind ObjectKind) []*Object {
	objects := slices.DeleteFunc(slices.Collect(maps.Values(c.objects)), func(o *Object) bool { return o.Kind != kind })
	slices.SortFunc(objects, func(a, b *Object) int { return cmp.Compare(a.OID, b.OID) })
	return objects
}

// FindEnum returns the definition of typ, or of its element. It returns nil if that is not an enum type.
func (c *Catalog) FindEnum(typ value.Type) *Object {
	if typ.Kind.HasEnum() {
		for _, o := range c.objects {
			if o.Kind == EnumObject && o.OID == uint32(typ.Modifier) {
				return o
			}
		}
	}
	return nil
}

// PutObject adds or replaces an object, and gives a new one its OID.
func (ch *Change) PutObject(o *Object) {
	if o.OID == 0 {
		if o.OID = FirstRelationOID + uint32(ch.AllocateID()); o.Kind == EnumObject {
			ch.AllocateID()
		}
	}
	ch.objects[o.getKey()] = o
}

// DropObject removes an object.
func (ch *Change) DropObject(o *Object) { ch.objects[o.getKey()] = nil }
