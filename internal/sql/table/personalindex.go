package table

import (
	"bytes"
	"crypto/sha256"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A unique index on personal columns has these rows in each home, under the index's relation ID:
//
//	(secretElement)        a reference to the HMAC key
//	(bucket)               the bucket's version, which changes with every insertion and removal
//	(bucket, primary key)  a reference to the HMAC of one row's indexed values
//
// A bucket is the first 16 bits of that HMAC, and is all that other regions learn about a value. The
// table row holds its bucket in a hidden field, so any region can remove an entry without the value.
//
// Only a gateway of the home can compare values. It searches a bucket in a personal computation
// (personalsearch.go) that has the bucket's version among its inputs, and a replay that meets another
// version aborts. The version is a hash of the bucket's history rather than a counter: outcomes are
// kept across attempts, and with a counter, "5 plus this transaction's insertion" would look the same
// as "5 plus another transaction's".

const (
	secretElement       = -1
	bucketVersionLength = 16
)

func (x *index) buildBucketKey(home txn.Home, bucket int64) txn.Key {
	return txn.NewKey(home, x.ID).AppendInt(bucket)
}

// buildPersonalEntryKey returns the key of the entry in bucket for the table row at rowKey.
func (x *index) buildPersonalEntryKey(bucket int64, rowKey txn.Key) txn.Key {
	return append(x.buildBucketKey(rowKey.GetHome(), bucket), rowKey[txn.KeyPrefixLength:]...)
}

// getBucket returns the bucket of a table row's entry, and false if the row has no entry.
func (x *index) getBucket(encoded row.Row) (int64, bool) {
	field := getField(encoded, x.BucketField)
	return field.Int, field.Tag == row.TagInt
}

// putPersonalEntry writes the entry of the table row at rowKey, or deletes it if entry is nil, and
// advances the bucket's version.
func (x *index) putPersonalEntry(ctx *eval.Context, bucket int64, rowKey txn.Key, entry row.Row) error {
	bucketKey := x.buildBucketKey(rowKey.GetHome(), bucket)
	version, err := getRow(ctx, bucketKey, kv.ForWrite)
	if err != nil {
		return err
	}
	var history codec.Writer
	history.PutBytes(version)
	history.PutBytes(rowKey)
	history.PutBytes(entry)
	digest := sha256.Sum256(history)
	if err := putRow(ctx, bucketKey, row.Row(nil).AppendString(string(digest[:bucketVersionLength]))); err != nil {
		return err
	}
	return putRow(ctx, x.buildPersonalEntryKey(bucket, rowKey), entry)
}

// replacePersonalEntry updates the index for a row change, and sets the hidden field of next.Row.
func (x *index) replacePersonalEntry(ctx *eval.Context, old image, next *image) error {
	bucket, hasEntry := x.getBucket(old.Row)
	if old.Exists() && next.Exists() && x.hasIdenticalValues(old.values, next.values) {
		if bytes.Equal(old.Key, next.Key) {
			return nil
		}
		if !hasEntry {
			// The row may move behind the cursor of a backfill. Otherwise it has a NULL, and gets no entry.
			return ConvertStagedError(ctx, x.table.Definition, x.IsBuilding, x.addPersonalEntry(ctx, next))
		}
		return x.movePersonalEntry(ctx, bucket, old.Key, next.Key)
	}
	if hasEntry {
		if err := x.putPersonalEntry(ctx, bucket, old.Key, nil); err != nil {
			return err
		}
		if next.Exists() {
			next.Row = replaceField(next.Row, x.BucketField, value.Null)
		}
	}
	if !next.Exists() {
		return nil
	}
	return ConvertStagedError(ctx, x.table.Definition, x.IsBuilding, x.addPersonalEntry(ctx, next))
}

// hasIdenticalValues compares the indexed columns of two typed rows without resolving a reference.
func (x *index) hasIdenticalValues(a, b []value.Value) bool {
	return !slices.ContainsFunc(x.keyColumns, func(ordinal int) bool {
		if a[ordinal].IsReference() && b[ordinal].IsReference() {
			return a[ordinal].GetReference().Reference != b[ordinal].GetReference().Reference
		}
		return a[ordinal] != b[ordinal]
	})
}

// movePersonalEntry follows a change of the primary key. The entry stays on its bucket's shard, so
// it keeps its reference, and the move needs no value.
func (x *index) movePersonalEntry(ctx *eval.Context, bucket int64, oldKey, newKey txn.Key) error {
	entry, err := getRow(ctx, x.buildPersonalEntryKey(bucket, oldKey), kv.ForWrite)
	if err != nil {
		return err
	}
	if err := x.putPersonalEntry(ctx, bucket, newKey, entry); err != nil {
		return err
	}
	return x.putPersonalEntry(ctx, bucket, oldKey, nil)
}

// addPersonalEntry indexes a row that has no entry, unless an indexed column is NULL, and sets the
// hidden field of next.Row.
func (x *index) addPersonalEntry(ctx *eval.Context, next *image) error {
	if hasNull(next.values, x.keyColumns) {
		return nil
	}
	search, err := x.startSearch(ctx, next.Key.GetHome(), selectColumns(next.values, x.keyColumns), true)
	if err != nil {
		return err
	}
	isDuplicate, err := search.hasMatch()
	if err != nil {
		return err
	}
	if isDuplicate {
		return x.table.newUniqueViolation(ctx, x.Name, x.Columns, next.values)
	}
	hash, err := search.createHashReference(next.Key)
	if err != nil {
		return err
	}
	next.Row = replaceField(next.Row, x.BucketField, value.NewInt(search.bucket))
	return x.putPersonalEntry(ctx, search.bucket, next.Key, hash.AppendField(nil))
}

// findPersonalRow returns the key of the table row whose indexed values equal elements, or nil.
func (x *index) findPersonalRow(ctx *eval.Context, home txn.Home, elements []value.Value) (txn.Key, error) {
	if slices.ContainsFunc(elements, value.Value.IsNull) {
		return nil, nil
	}
	search, err := x.startSearch(ctx, home, elements, false)
	if search == nil || err != nil {
		return nil, err
	}
	return search.findMatch()
}
