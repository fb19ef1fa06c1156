package catalog

import (
	"errors"
	"iter"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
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
	// Publications is those that the statement saw. It is not encoded, and nil for a reverted write.
	Publications *PublicationSet
	// Overrides is that of the Layout of the statement. Catalog.CompareStatements sets it.
	Overrides []PublishedOperations
	Key       txn.Key
	// Row is nil for a deletion, and Previous for an insertion. Previous has only the fields that a change feed sends.
	// Both are nil for a write that a rollback has reverted.
	Row, Previous row.Row
	// IsKeyUpdate marks the deletion and the insertion of an update that changes a key.
	IsKeyUpdate bool
}

// statementKey is equal for changes that have the same Layout.
type statementKey struct {
	table        *Table
	publications *PublicationSet
}

// CompareStatements sets the Overrides of changes, whose transaction commits c. It reports whether c would describe any of them with other
// names, columns or publications than its statement, or lacks its relation.
func (c *Catalog) CompareStatements(changes []OrderedChange) (differs bool) {
	hasSameName := func(a, b Column) bool { return a.Name == b.Name && a.Field == b.Field }
	overrides := map[statementKey][]PublishedOperations{}
	for i := range changes {
		change := &changes[i]
		key, isCompared := statementKey{change.Table, change.Publications}, false
		if change.Overrides, isCompared = overrides[key]; isCompared {
			continue
		}
		change.Overrides = slices.DeleteFunc(change.Publications.listOperations(change.Table), func(earlier PublishedOperations) bool {
			object := c.FindObject(PublicationObject, "", earlier.Publication)
			return object != nil && slices.Equal(object.Publication.ListOperations(change.Table), earlier.Operations)
		})
		overrides[key] = change.Overrides
		t := c.GetTable(change.Table.ID)
		differs = differs || len(change.Overrides) > 0 || t == nil || t.Schema != change.Table.Schema || t.Name != change.Table.Name ||
			!slices.EqualFunc(t.Columns, change.Table.Columns, hasSameName)
	}
	return differs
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
		part, layouts := orderedPart{tableIndexes: map[string]int{}}, map[statementKey]string{}
		for _, indexes := range groupByBucket(changes) {
			home, bucket := changes[indexes[0]].Key.GetHome(), changes[indexes[0]].Key.GetBucket()
			partitionValue := listPartitionValues()[(bucket+txn.BucketCount-home.GetBucketOffset())%txn.BucketCount]
			for number := int64(0); len(indexes) > 0; number++ {
				clear(part.tableIndexes)
				for part.encoded = part.encoded[:0]; len(indexes) > 0 && len(part.encoded) < maxOrderedPartBytes; indexes = indexes[1:] {
					change := &changes[indexes[0]]
					statement := statementKey{change.Table, change.Publications}
					if layouts[statement] == "" {
						layouts[statement] = string(Layout{change.Table, change.Overrides}.encode())
					}
					part.appendChange(indexes[0], change, layouts[statement])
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
// is a cache, so that the changes with equal ones have the same Table.
func DecodeOrderedChanges(stored row.Row, layouts map[string]*Layout, visit func(index int, change OrderedChange)) error {
	var field row.Field
	stored.DecodeNext(&field)
	var tables []*Layout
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
		change.Table, change.Overrides = tables[tableIndex].Table, tables[tableIndex].Overrides
		visit(index, change)
	}
	return nil
}
