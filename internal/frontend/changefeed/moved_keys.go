package changefeed

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// A publication with neither update nor delete sends nothing for a key update. Its initial copy would then meet a row again that has
// moved from a copied key to a later one, so catalog.RestartPoint.MovedKeys has those.

// maxMovedKeyBytes bounds them, since the state of a slot is one row.
const maxMovedKeyBytes = 512 << 10

// movedKeyChanges is what the open transaction changes in them.
type movedKeyChanges struct {
	// isMoved overrides the point for each of its keys.
	isMoved map[string]bool
	// hasSentDeletedRow means that the client has the row of the last deletion.
	hasSentDeletedRow bool
}

func compareKeys(a, b txn.Key) int { return bytes.Compare(a, b) }

// isMovedKey reports whether the client has the row at key, which is not copied, under an earlier key.
func (d *decoder) isMovedKey(key txn.Key) bool {
	isMoved, isChanged := d.transaction.moved.isMoved[key.ViewString()]
	if !isChanged {
		_, isMoved = slices.BinarySearchFunc(d.point.MovedKeys, key, compareKeys)
	}
	return isMoved
}

// trackKeyUpdate reports whether change inserts a row that the client has under an earlier key.
func (d *decoder) trackKeyUpdate(change rowChange, awaitsCopy bool) (isDuplicate bool) {
	r, m := change.relation, &d.transaction.moved
	if d.point.UncopiedFrom == nil || !r.isCopied() || slices.Contains(r.operations, catalog.UpdateOperation) || slices.Contains(r.operations, catalog.DeleteOperation) {
		return false
	}
	wasMoved := awaitsCopy && d.isMovedKey(change.Key)
	if change.Row == nil {
		m.hasSentDeletedRow = !awaitsCopy || wasMoved
	} else if change.Previous != nil {
		return false
	} else {
		isDuplicate = change.followsOwnDeletion && m.hasSentDeletedRow && d.history.GetCatalog().ClusterVersion >= 6
	}
	if isMoved := isDuplicate && awaitsCopy; isMoved != wasMoved {
		if m.isMoved == nil {
			m.isMoved = map[string]bool{}
		}
		m.isMoved[string(change.Key)] = isMoved
	}
	return isDuplicate
}

// listMovedKeys returns the keys after the changes of the open transaction so far.
func (d *decoder) listMovedKeys() []txn.Key {
	changes := d.transaction.moved.isMoved
	if changes == nil {
		return d.point.MovedKeys
	}
	keys := slices.DeleteFunc(slices.Clone(d.point.MovedKeys), func(key txn.Key) bool {
		_, isChanged := changes[key.ViewString()]
		return isChanged
	})
	for key, isMoved := range changes {
		if isMoved {
			keys = append(keys, txn.Key(key))
		}
	}
	slices.SortFunc(keys, compareKeys)
	return keys
}

// checkMovedKeys ends the stream before the commit of a transaction that exceeds maxMovedKeyBytes.
func (d *decoder) checkMovedKeys() error {
	if d.transaction.moved.isMoved == nil {
		return nil
	}
	byteCount := 0
	for _, key := range d.listMovedKeys() {
		byteCount += len(key)
	}
	if byteCount > maxMovedKeyBytes {
		return sqlerr.New(sqlerr.ProgramLimitExceeded, "over %d KiB of keys were updated during the initial copy of a publication without update or delete", maxMovedKeyBytes>>10).
			WithHint("Drop the slot, empty the consumer's tables, and start the copy again.")
	}
	return nil
}

// skipMovedKeys forgets the keys that the copy has passed.
func (d *decoder) skipMovedKeys() {
	for len(d.point.MovedKeys) > 0 && d.point.HasCopied(d.point.MovedKeys[0]) {
		d.point.MovedKeys = d.point.MovedKeys[1:]
	}
}
