package workspace

import (
	"bytes"

	"github.com/tidwall/btree"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// A writeCursor returns the next write in the direction of a scan, and then the zero Write.
type writeCursor func() Write

// scanWithTree is scanWithWrites for the writes of tree, which may be nil. It visits only those that the scan reaches.
func scanWithTree(scan ScanFunc, tree *btree.BTreeG[Write], span txn.Span, flags kv.Flags, visit Visitor) error {
	if tree == nil {
		return scan(span, flags, visit)
	}
	iterator := tree.Iter()
	defer iterator.Release()
	var isValid bool
	advance := iterator.Next
	switch {
	case flags&kv.Reverse == 0:
		isValid = iterator.Seek(Write{Key: span.Start})
	case iterator.Seek(Write{Key: span.End}):
		isValid, advance = iterator.Prev(), iterator.Prev
	default:
		isValid, advance = iterator.Last(), iterator.Prev
	}
	return scanWithWrites(scan, func() (write Write) {
		if isValid && span.Contains(iterator.Item().Key) {
			write = iterator.Item()
			isValid = advance()
		}
		return write
	}, span, flags, visit)
}

// newListCursor returns a cursor over writes, which are in key order.
func newListCursor(writes []Write, flags kv.Flags) writeCursor {
	return func() (write Write) {
		switch last := len(writes) - 1; {
		case last < 0:
		case flags&kv.Reverse != 0:
			write, writes = writes[last], writes[:last]
		default:
			write, writes = writes[0], writes[1:]
		}
		return write
	}
}

// scanWithWrites runs scan with the writes of takeWrite, which are inside span, applied to its rows.
func scanWithWrites(scan ScanFunc, takeWrite writeCursor, span txn.Span, flags kv.Flags, visit Visitor) error {
	next := takeWrite()
	if next.Key == nil {
		return scan(span, flags, visit)
	}
	direction := 1
	if flags&kv.Reverse != 0 {
		direction = -1
	}
	proceed := true
	var err error
	emit := func(key txn.Key, value row.Row) {
		if value != nil || flags&kv.WithDeletions != 0 {
			proceed, err = visit(key, value)
			proceed = proceed && err == nil
		}
	}
	scanErr := scan(span, flags, func(key txn.Key, value row.Row) (bool, error) {
		for ; proceed && next.Key != nil && bytes.Compare(next.Key, key)*direction < 0; next = takeWrite() {
			emit(next.Key, next.Row)
		}
		if proceed {
			if bytes.Equal(next.Key, key) {
				value = next.Row
				next = takeWrite()
			}
			emit(key, value)
		}
		return proceed, err
	})
	if scanErr != nil {
		return scanErr
	}
	for ; proceed && next.Key != nil; next = takeWrite() {
		emit(next.Key, next.Row)
	}
	return err
}
