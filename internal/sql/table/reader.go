package table

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Reader reads some columns through the primary key or one index. It is immutable and goroutine-safe.
//
// Its methods set the requested elements of values, a typed row, and leave the others alone. They
// accept these flags: kv.ForWrite if the rows may be passed to a Writer, kv.WithPersonal if their
// references may be resolved, and kv.Reverse.
type Reader struct {
	table *Table
	// index is nil for the primary key.
	index      *index
	keyColumns []int
	orders     elementOrders
	isUnique   bool
	rowDecoder decoder
	// entryDecoder decodes the primary key from an index entry, and the requested columns if isCovering.
	entryDecoder decoder
	isCovering   bool
}

// Visit receives each row of a scan and returns false to stop it. It may read but not write.
type Visit func(Stored) (bool, error)

// NewReader returns a Reader of the given ordinals through index, or the primary key if index is nil.
// A nil columns list requests no column; see ListAllColumns.
func (t *Table) NewReader(index *catalog.Index, columns []int) *Reader {
	r := &Reader{table: t, keyColumns: t.keyColumns, isUnique: true, rowDecoder: t.newDecoder(t.fieldColumns, columns)}
	if index == nil {
		return r
	}
	r.index = t.findIndex(index.ID)
	r.keyColumns, r.orders, r.isUnique = r.index.keyColumns, r.index.orders, index.HasUniqueEntries()
	r.isCovering = !slices.ContainsFunc(columns, func(ordinal int) bool {
		return ordinal != t.homeColumn && !slices.Contains(r.index.storedColumns, ordinal)
	})
	r.entryDecoder = t.newDecoder(r.index.storedColumns, slices.Concat(columns, t.keyColumns))
	return r
}

// StaysInPartition reports whether a read with one value of the first key column needs no row of another partition.
func (r *Reader) StaysInPartition() bool {
	return r.index == nil || !r.index.IsPersonal && (r.isCovering || len(r.table.keyColumns) > 0 && r.keyColumns[0] == r.table.keyColumns[0])
}

// ListAllColumns returns every ordinal.
func (t *Table) ListAllColumns() []int {
	ordinals := make([]int, len(t.Definition.Columns))
	for i := range ordinals {
		ordinals[i] = i
	}
	return ordinals
}

// Decode sets the requested elements of values from a table row, such as one that Store.Add supplies.
func (r *Reader) Decode(ctx *eval.Context, stored Stored, values []value.Value) {
	r.rowDecoder.decode(ctx, stored.Key, stored.Row, values)
}

// Get reads the row with the given home name and values of all key columns, which compare as those
// of a Range. The Reader's index, if any, must be unique. For a personal index, elements holds a
// reference for each personal column, and the lookup is a personal computation.
func (r *Reader) Get(ctx *eval.Context, home value.Value, elements []value.Value, flags kv.Flags, values []value.Value) (Stored, error) {
	owner, exists := r.table.findHome(ctx, home)
	if !exists {
		return Stored{}, nil
	}
	return r.getInHome(ctx, owner, elements, flags, values)
}

func (r *Reader) getInHome(ctx *eval.Context, home txn.Home, elements []value.Value, flags kv.Flags, values []value.Value) (Stored, error) {
	if r.index != nil && r.index.IsPersonal {
		// No row of that home has a personal value.
		if home == ctx.GetWorld() {
			return Stored{}, nil
		}
		key, err := r.index.findPersonalRow(ctx, home, elements)
		if key == nil || err != nil {
			return Stored{}, err
		}
		return r.fetchIndexedRow(ctx, key, flags, values)
	}
	key := buildPrefix(ctx, home, r.getRelation(), r.orders, elements)
	if key == nil {
		return Stored{}, nil
	}
	return r.getByKey(ctx, key, flags, values)
}

// getByKey reads the row that has key, or whose entry in a shared unique index has it.
func (r *Reader) getByKey(ctx *eval.Context, key txn.Key, flags kv.Flags, values []value.Value) (Stored, error) {
	if r.index == nil {
		return r.fetchRow(ctx, key, flags, values)
	}
	entry, err := getRow(ctx, key, 0)
	if entry == nil || err != nil {
		return Stored{}, err
	}
	return r.followEntry(ctx, key, entry, flags, values)
}

// Scan visits the rows in keys, ordered by home name, key columns and then primary key. A Range that
// fixes all columns of a unique key costs one Get for each home; a personal index accepts no other.
func (r *Reader) Scan(ctx *eval.Context, keys *Range, flags kv.Flags, values []value.Value, visit Visit) error {
	if keys.HasHome || r.table.homeColumn < 0 {
		home, exists := r.table.findHome(ctx, keys.Home)
		if !exists {
			return nil
		}
		_, err := r.scanHome(ctx, home, keys, flags, values, visit)
		return err
	}
	homes := ctx.ListHomesByName()
	if flags&kv.Reverse != 0 {
		slices.Reverse(homes)
	}
	for _, home := range homes {
		if continues, err := r.scanHome(ctx, home, keys, flags, values, visit); !continues || err != nil {
			return err
		}
	}
	return nil
}

// deletionsPerStep is the number of its transaction's deletions that a scan passes in the time of one step.
const deletionsPerStep = 4

// scanHome returns false if visit stopped the scan.
func (r *Reader) scanHome(ctx *eval.Context, home txn.Home, keys *Range, flags kv.Flags, values []value.Value, visit Visit) (bool, error) {
	if r.isUnique && len(keys.Prefix) == len(r.keyColumns) {
		stored, err := r.getInHome(ctx, home, keys.Prefix, flags, values)
		if !stored.Exists() || err != nil {
			return true, err
		}
		return visit(stored)
	}
	if r.index != nil && r.index.IsPersonal {
		return false, sqlerr.New(sqlerr.InternalError, `personal index "%s" cannot be scanned`, r.index.Name)
	}
	prefix := buildPrefix(ctx, home, r.getRelation(), r.orders, keys.Prefix)
	if prefix == nil {
		return true, nil
	}
	return r.scanKeys(ctx, keys.buildSpan(prefix, r.orders), flags, values, visit)
}

// scanKeys returns false if visit stopped the scan.
func (r *Reader) scanKeys(ctx *eval.Context, span txn.Span, flags kv.Flags, values []value.Value, visit Visit) (bool, error) {
	if span.IsEmpty() {
		return true, nil
	}
	if r.index != nil && (!r.isCovering || flags&kv.ForWrite != 0) {
		r.announceLookups(ctx, flags, len(values))
	}
	continues, scanFlags, deletionCount := true, flags&^kv.ForWrite, 0
	if !ctx.IsBeforeVersion3 {
		scanFlags |= kv.WithDeletions
	}
	err := ctx.Store.Scan(span, scanFlags, func(key txn.Key, encoded row.Row) (bool, error) {
		if encoded == nil {
			if deletionCount++; deletionCount%deletionsPerStep != 0 {
				return true, nil
			}
			return true, ctx.ChargeStep()
		}
		stored := Stored{key, encoded}
		err := ctx.ChargeRow()
		if err != nil {
			return false, err
		}
		if r.index == nil {
			r.Decode(ctx, stored, values)
		} else if stored, err = r.followEntry(ctx, key, encoded, flags, values); !stored.Exists() || err != nil {
			return true, err
		}
		continues, err = visit(stored)
		return continues, err
	})
	return continues, err
}

// announceLookups lets a gateway fetch the rows of many index entries in one round trip.
func (r *Reader) announceLookups(ctx *eval.Context, flags kv.Flags, columnCount int) {
	prefetcher, isPrefetcher := ctx.Store.(kv.Prefetcher)
	if !isPrefetcher || !prefetcher.IsPrefetching() {
		return
	}
	values := make([]value.Value, columnCount)
	prefetcher.AnnounceLookups(kv.Lookups{Flags: flags &^ kv.Reverse, BuildKey: func(entryKey txn.Key, entry row.Row) txn.Key {
		return r.decodeEntry(ctx, entryKey, entry, values)
	}})
}

// decodeEntry sets the elements of values that an index entry holds, and returns the key of its row.
func (r *Reader) decodeEntry(ctx *eval.Context, entryKey txn.Key, entry row.Row, values []value.Value) txn.Key {
	r.entryDecoder.decode(ctx, entryKey, entry, values)
	return buildColumnsKey(ctx, entryKey.GetHome(), r.table.Definition.ID, values, r.table.keyColumns)
}

func (r *Reader) getRelation() txn.RelationID {
	if r.index != nil {
		return r.index.ID
	}
	return r.table.Definition.ID
}

func (r *Reader) fetchRow(ctx *eval.Context, key txn.Key, flags kv.Flags, values []value.Value) (Stored, error) {
	encoded, err := getRow(ctx, key, flags&^kv.Reverse)
	if encoded == nil || err != nil {
		return Stored{}, err
	}
	r.rowDecoder.decode(ctx, key, encoded, values)
	return Stored{key, encoded}, nil
}

// fetchIndexedRow is fetchRow for a key that an index entry names. Reconnaissance does not read a
// snapshot, so it can meet an entry whose row has been deleted.
func (r *Reader) fetchIndexedRow(ctx *eval.Context, key txn.Key, flags kv.Flags, values []value.Value) (Stored, error) {
	stored, err := r.fetchRow(ctx, key, flags, values)
	if err != nil || stored.Exists() {
		return stored, err
	}
	if ctx.Mode == eval.Reconnaissance {
		ctx.HasSkippedError = true
	} else {
		err = sqlerr.New(sqlerr.DataCorrupted, `index "%s" has an entry without a row`, r.index.Name)
	}
	return stored, err
}

// followEntry reads the row of an index entry. It also sets the primary key columns of values.
func (r *Reader) followEntry(ctx *eval.Context, entryKey txn.Key, entry row.Row, flags kv.Flags, values []value.Value) (Stored, error) {
	key := r.decodeEntry(ctx, entryKey, entry, values)
	if r.isCovering && flags&kv.ForWrite == 0 {
		return Stored{Key: key}, nil
	}
	return r.fetchIndexedRow(ctx, key, flags, values)
}
