package catalog

import (
	"errors"
	"iter"
	"sync"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// The rows of txn.OrderedChangeRelation are in the buckets of the changes that they hold, so they add no node to a transaction, and a
// slice finds its own. They have references, but no personal value.
//
//	(partition value of the bucket, start time, nonce, part number)   (changes as bytes)

// maxOrderedPartBytes is the size at which such a row ends.
const maxOrderedPartBytes = 1 << 20

// OrderedChange is one insertion, update or deletion by a statement.
type OrderedChange struct {
	// Table is the definition that the statement used. Once decoded, it has only what describes a stored row.
	Table *Table
	Key   txn.Key
	// Row is nil for a deletion, and Previous for an insertion. Previous has only the fields that a change feed sends.
	// Both are nil for a write that a rollback has reverted.
	Row, Previous row.Row
	// IsKeyUpdate marks the deletion and the insertion of an update that changes a key.
	IsKeyUpdate bool
}

// listPartitionValues returns an integer for each bucket of home 0.
var listPartitionValues = sync.OnceValue(func() *[txn.BucketCount]int64 {
	var values [txn.BucketCount]int64
	for candidate, foundCount := int64(1), 0; foundCount < txn.BucketCount; candidate++ {
		if bucket := txn.NewKey(0, txn.OrderedChangeRelation).AppendInt(candidate).GetBucket(); values[bucket] == 0 {
			values[bucket], foundCount = candidate, foundCount+1
		}
	}
	return &values
})

// orderedPart is a row of txn.OrderedChangeRelation. Each table's layout follows the first use of its index.
type orderedPart struct {
	// tableIndexes is keyed by encoded layout. Which statements share one *Table depends on the node's cache of plans.
	tableIndexes map[string]int
	encoded      codec.Writer
}

// EncodeOrderedChanges yields the writes that hold changes, for the transaction with startedAt and nonce. It encodes one at a time
// in a single buffer, so that the caller can charge each to its memory account before the next exists.
func EncodeOrderedChanges(changes []OrderedChange, startedAt txn.Time, nonce uint32) iter.Seq[workspace.Write] {
	return func(yield func(workspace.Write) bool) {
		part, layouts := orderedPart{tableIndexes: map[string]int{}}, map[*Table]string{}
		for _, indexes := range groupByBucket(changes) {
			home, bucket := changes[indexes[0]].Key.GetHome(), changes[indexes[0]].Key.GetBucket()
			partitionValue := listPartitionValues()[(bucket+txn.BucketCount-home.GetBucketOffset())%txn.BucketCount]
			for number := int64(0); len(indexes) > 0; number++ {
				clear(part.tableIndexes)
				for part.encoded = part.encoded[:0]; len(indexes) > 0 && len(part.encoded) < maxOrderedPartBytes; indexes = indexes[1:] {
					change := &changes[indexes[0]]
					if layouts[change.Table] == "" {
						layouts[change.Table] = string(change.Table.encodeLayout())
					}
					part.appendChange(indexes[0], change, layouts[change.Table])
				}
				key := txn.NewKey(home, txn.OrderedChangeRelation).AppendInt(partitionValue).AppendInt(int64(startedAt)).AppendInt(int64(nonce)).AppendInt(number)
				stored := codec.Writer{byte(row.TagBytes)}
				if stored.PutBytes(part.encoded); !yield(workspace.Write{Key: key, Row: row.Row(stored)}) {
					return
				}
			}
		}
	}
}

// groupByBucket returns the ascending indexes of the changes in each bucket of each home, in the order of the first.
func groupByBucket(changes []OrderedChange) (groups [][]int) {
	type location struct {
		home   txn.Home
		bucket txn.Bucket
	}
	groupIndexes := map[location]int{}
	for index, change := range changes {
		at := location{change.Key.GetHome(), change.Key.GetBucket()}
		if _, exists := groupIndexes[at]; !exists {
			groupIndexes[at], groups = len(groups), append(groups, nil)
		}
		groups[groupIndexes[at]] = append(groups[groupIndexes[at]], index)
	}
	return groups
}

func (p *orderedPart) appendChange(index int, change *OrderedChange, layout string) {
	w := &p.encoded
	w.PutUint(uint64(index))
	if tableIndex, isKnown := p.tableIndexes[layout]; isKnown {
		w.PutUint(uint64(tableIndex))
	} else {
		w.PutUint(uint64(len(p.tableIndexes)))
		w.PutString(layout)
		p.tableIndexes[layout] = len(p.tableIndexes)
	}
	w.PutBytes(change.Key)
	w.PutBytes(change.Row)
	w.PutBytes(change.Previous)
	w.PutBool(change.IsKeyUpdate)
}

// DecodeOrderedChanges visits the changes in a row of txn.OrderedChangeRelation, each with its index in the transaction. layouts
// caches the tables, so that equal ones are the same pointer.
func DecodeOrderedChanges(stored row.Row, layouts map[string]*Table, visit func(index int, change OrderedChange)) error {
	var field row.Field
	stored.DecodeNext(&field)
	var tables []*Table
	for r := codec.NewReader(field.Bytes); len(r.GetRemaining()) > 0; {
		index, tableIndex := int(r.GetUint()), r.GetUint()
		if tableIndex == uint64(len(tables)) {
			encoded := r.GetBytes()
			if layouts[string(encoded)] == nil {
				layout, err := decodeLayout(encoded)
				if err != nil {
					return err
				}
				layouts[string(encoded)] = layout
			}
			tables = append(tables, layouts[string(encoded)])
		}
		change := OrderedChange{Key: txn.DecodeKey(&r), Row: r.GetBytes(), Previous: r.GetBytes(), IsKeyUpdate: r.GetBool()}
		if r.Err() != nil || tableIndex >= uint64(len(tables)) {
			return errors.New("a row of ordered changes is corrupt")
		}
		change.Table = tables[tableIndex]
		visit(index, change)
	}
	return nil
}

func putNumber(number int, w *codec.Writer) { w.PutUint(uint64(number)) }
func getNumber(r *codec.Reader) int         { return int(r.GetUint()) }

func (t *Table) encodeLayout() (w codec.Writer) {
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
	return w
}

func decodeLayout(encoded []byte) (*Table, error) {
	r := codec.NewReader(append([]byte(nil), encoded...))
	t := &Table{
		ID: txn.RelationID(r.GetUint()), OriginalID: txn.RelationID(r.GetUint()), CreatedAt: txn.Time(r.GetFixed64()),
		Kind: TableKind(r.GetByte()), PrimaryKeyName: r.GetString(),
		PrimaryKey: codec.GetList(&r, getNumber), DroppedAttributeNumbers: codec.GetList(&r, getNumber),
		Columns: codec.GetList(&r, func(r *codec.Reader) Column {
			return Column{Name: r.GetString(), Type: value.DecodeType(r), Field: getNumber(r), MissingField: r.GetBytes()}
		}),
	}
	return t, r.Finish()
}
