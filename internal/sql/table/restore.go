package table

import (
	"crypto/rand"
	"encoding/binary"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// RestoreTarget receives what a Restorer makes of a row.
type RestoreTarget interface {
	// Put writes a row.
	Put(key txn.Key, stored row.Row)
	// Define returns a new reference to data, for the next Put.
	Define(data []byte) txn.Reference
}

// Restorer turns the rows of a backup of one home into those of a database. It sets the fields whose values
// have been purged to NULL, and builds the personal indexes from the other values.
type Restorer struct {
	catalog *catalog.Catalog
	tables  map[txn.RelationID]*Table
	// secrets holds the HMAC key of each personal index that has an entry.
	secrets map[txn.RelationID][]byte
}

// NewRestorer returns a Restorer of the tables of c.
func NewRestorer(c *catalog.Catalog) *Restorer {
	return &Restorer{catalog: c, tables: map[txn.RelationID]*Table{}, secrets: map[txn.RelationID][]byte{}}
}

// RestoreRow writes the row at key, and its entries in personal indexes. resolve fails for a purged value.
func (r *Restorer) RestoreRow(key txn.Key, stored row.Row, resolve func(txn.Reference) ([]byte, bool), target RestoreTarget) error {
	if !stored.HasReference() {
		target.Put(key, stored)
		return nil
	}
	var field row.Field
	for number, rest := 0, stored; len(rest) > 0; number++ {
		if rest = rest.DecodeNext(&field); field.Tag != row.TagReference {
			continue
		}
		if _, isLive := resolve(field.Reference); !isLive {
			stored = replaceField(stored, number, value.Null)
		}
	}
	if t := r.openTable(key.GetRelation()); t != nil {
		for _, x := range t.indexes {
			if !x.IsPersonal {
				continue
			}
			bucket, err := r.addEntry(x, key, t.padRow(stored), resolve, target)
			if err != nil {
				return err
			}
			stored = replaceField(t.padRow(stored), x.BucketField, bucket)
		}
	}
	target.Put(key, stored)
	return nil
}

func (r *Restorer) openTable(id txn.RelationID) *Table {
	if definition := r.catalog.GetTable(id); definition != nil && r.tables[id] == nil {
		r.tables[id] = newTable(definition)
	}
	return r.tables[id]
}

// addEntry returns the bucket of the row's entry, or NULL if an indexed column is NULL or its value is lost.
func (r *Restorer) addEntry(x *index, key txn.Key, stored row.Row, resolve func(txn.Reference) ([]byte, bool), target RestoreTarget) (value.Value, error) {
	plain := make([]value.Value, len(x.keyColumns))
	for i, ordinal := range x.keyColumns {
		column := &x.table.Definition.Columns[ordinal]
		if field := getField(stored, column.Field); field.Tag != row.TagReference {
			plain[i] = value.ConvertField(column.Type, &field)
		} else {
			data, _ := resolve(field.Reference)
			if len(data) == 0 || string(data) == txn.LostValue {
				return value.Null, nil
			}
			var err error
			if plain[i], err = eval.DecodePersonal(data); err != nil {
				return value.Null, err
			}
		}
	}
	if slices.ContainsFunc(plain, value.Value.IsNull) {
		return value.Null, nil
	}
	if r.secrets[x.ID] == nil {
		r.secrets[x.ID] = make([]byte, secretLength)
		_, _ = rand.Read(r.secrets[x.ID]) // it cannot fail
		target.Put(x.buildBucketKey(key.GetHome(), secretElement), row.Row(nil).AppendReference(target.Define(r.secrets[x.ID])))
	}
	hash := computeKeyedHash(r.secrets[x.ID], plain)
	bucket := int64(binary.BigEndian.Uint16(hash))
	// No transaction has read an earlier version of the bucket, so any will do.
	target.Put(x.buildBucketKey(key.GetHome(), bucket), row.Row(nil).AppendString(string(make([]byte, bucketVersionLength))))
	target.Put(x.buildPersonalEntryKey(bucket, key), row.Row(nil).AppendReference(target.Define(hash)))
	return value.NewInt(bucket), nil
}
