package catalog

import (
	"maps"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Layout is a table as one statement saw it. A change feed has only the catalogs between transactions.
type Layout struct {
	// Table, once decoded, has only its names and what describes a stored row.
	Table *Table
	// Overrides replaces the publications of the same names in the catalog of the commit.
	Overrides []PublishedOperations
}

// PublishedOperations is the result of Publication.ListOperations for one table.
type PublishedOperations struct {
	Publication string
	Operations  []string
}

func (s *PublicationSet) listOperations(t *Table) (published []PublishedOperations) {
	for _, object := range s.objects {
		published = append(published, PublishedOperations{object.Name, object.Publication.ListOperations(t)})
	}
	return published
}

// Truncation describes a TRUNCATE to a change feed.
type Truncation struct {
	EncodedLayout    []byte
	RestartsIdentity bool `json:",omitempty"`
	// ParentHomes has the homes of the tables that it referenced while this or an earlier statement truncated both, each with the
	// Catalog.GetSlotRelationID before the last such statement. The key txn.Global stands for all homes.
	ParentHomes map[txn.Home]txn.RelationID `json:",omitempty"`
}

// CollectParentHomes returns the Truncation.ParentHomes of t, once a statement truncates the tables truncated, which are of c.
func (c *Catalog) CollectParentHomes(t *Table, truncated []*Table) map[txn.Home]txn.RelationID {
	homes := map[txn.Home]txn.RelationID{}
	if t.LastTruncation != nil {
		maps.Copy(homes, t.LastTruncation.ParentHomes)
	}
	for reached, i := []*Table{t}, 0; i < len(reached); i++ {
		for _, key := range reached[i].ForeignKeys {
			parent := c.GetTable(key.Parent)
			if parent.Kind == Global || !ContainsTable(truncated, parent.ID) || ContainsTable(reached, parent.ID) {
				continue
			}
			home := parent.Home
			if reached = append(reached, parent); parent.Kind == HomedByColumn {
				home = txn.Global
			}
			homes[home] = c.GetSlotRelationID()
		}
	}
	return homes
}

// DescribeTruncation returns the LastTruncation of t, a table of c that is being truncated.
func (c *Catalog) DescribeTruncation(t *Table, restartsIdentity bool, parentHomes map[txn.Home]txn.RelationID) *Truncation {
	published := c.GetPublications().listOperations(t)
	if c.ClusterVersion < 5 || t.Kind == Global || published == nil {
		return nil
	}
	return &Truncation{EncodedLayout: Layout{t, published}.encode(), RestartsIdentity: restartsIdentity, ParentHomes: parentHomes}
}

// DecodeLayout returns that of the statement.
func (t *Truncation) DecodeLayout() (*Layout, error) { return decodeLayout(t.EncodedLayout) }

func putNumber(number int, w *codec.Writer) { w.PutUint(uint64(number)) }
func getNumber(r *codec.Reader) int         { return int(r.GetUint()) }

func (l Layout) encode() (w codec.Writer) {
	t := l.Table
	w.PutUint(uint64(t.ID))
	w.PutUint(uint64(t.OriginalID))
	w.PutFixed64(uint64(t.CreatedAt))
	w.PutByte(byte(t.Kind))
	w.PutString(t.PrimaryKeyName)
	codec.PutList(&w, t.PrimaryKey, putNumber)
	codec.PutList(&w, t.DroppedAttributeNumbers, putNumber)
	codec.PutList(&w, t.Columns, func(column Column, w *codec.Writer) {
		w.PutString(column.Name)
		column.Type.Encode(w)
		putNumber(column.Field, w)
		w.PutBytes(column.MissingField)
	})
	w.PutString(t.Schema)
	w.PutString(t.Name)
	codec.PutList(&w, l.Overrides, func(published PublishedOperations, w *codec.Writer) {
		w.PutString(published.Publication)
		codec.PutList(w, published.Operations, func(operation string, w *codec.Writer) { w.PutString(operation) })
	})
	return w
}

func decodeLayout(encoded []byte) (*Layout, error) {
	r := codec.NewReader(append([]byte(nil), encoded...))
	layout := &Layout{Table: &Table{
		ID: txn.RelationID(r.GetUint()), OriginalID: txn.RelationID(r.GetUint()), CreatedAt: txn.Time(r.GetFixed64()),
		Kind: TableKind(r.GetByte()), PrimaryKeyName: r.GetString(),
		PrimaryKey: codec.GetList(&r, getNumber), DroppedAttributeNumbers: codec.GetList(&r, getNumber),
		Columns: codec.GetList(&r, func(r *codec.Reader) Column {
			return Column{Name: r.GetString(), Type: value.DecodeType(r), Field: getNumber(r), MissingField: r.GetBytes()}
		}),
	}}
	// The first builds of cluster version 5 wrote no names.
	if len(r.GetRemaining()) > 0 {
		layout.Table.Schema, layout.Table.Name = r.GetString(), r.GetString()
		layout.Overrides = codec.GetList(&r, func(r *codec.Reader) PublishedOperations {
			return PublishedOperations{r.GetString(), codec.GetList(r, (*codec.Reader).GetString)}
		})
	}
	return layout, r.Finish()
}
