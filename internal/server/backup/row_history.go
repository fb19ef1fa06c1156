package backup

import (
	"bytes"
	"cmp"
	"context"
	"encoding/binary"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
)

// rowHistory reads the shared fields of some rows as of any position of a continuous backup. Its user selects the changes.
type rowHistory struct {
	*temporaryStore
	backup *archive.Backup
	chain  archive.Chain
	// last is the last increment that readNextChanges has returned.
	last archive.Increment
	// finders read the backup's own segments.
	finders map[txn.RelationID]*archive.RowFinder
}

// openRowHistory returns a history without changes, of the region's home. The caller must close it before b.
func (a *Agent) openRowHistory(b *archive.Backup) (*rowHistory, error) {
	seal, err := b.ReadCatalogSeal()
	if err != nil {
		return nil, err
	}
	h := &rowHistory{backup: b, chain: b.OpenChain(a.region, seal), finders: map[txn.RelationID]*archive.RowFinder{}}
	if h.last, err = h.chain.ReadIncrement(0); err != nil {
		return nil, err
	} else if h.temporaryStore, err = a.openTemporaryStore(); err != nil {
		return nil, err
	}
	return h, nil
}

// readNextChanges advances last.
func (h *rowHistory) readNextChanges(ctx context.Context) (changes []archive.Row, _ error) {
	next, err := h.chain.ReadSuccessor(h.last)
	if err == nil {
		changes, err = h.chain.ReadChanges(next)
	}
	if err = cmp.Or(context.Cause(ctx), err); err == nil {
		h.last = next
	}
	return changes, err
}

// buildVersionKey sorts the versions of a row by position.
func buildVersionKey(key txn.Key, position txn.Position) []byte {
	entryKey := binary.BigEndian.AppendUint32(buildEntryKey(key, rowSuffix), uint32(position.Era))
	return binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(entryKey, uint64(position.Time)), position.TieBreak)
}

// addVersion omits the ciphertext of change. commitEntries must precede the next read.
func (h *rowHistory) addVersion(change *archive.Row) error {
	var w codec.Writer
	w.PutBytes(change.Key)
	change.Position.Encode(&w)
	w.PutBytes(change.Row)
	return h.addEntry(buildVersionKey(change.Key, change.Position), w)
}

func decodeVersion(entry []byte) *archive.Row {
	r := codec.NewReader(bytes.Clone(entry))
	return &archive.Row{Key: r.GetBytes(), Position: txn.DecodePosition(&r), Row: r.GetBytes()}
}

// findVersion returns the version of key at or before position, or nil.
func (h *rowHistory) findVersion(key txn.Key, position txn.Position) (found *archive.Row, _ error) {
	err := h.store.Scan(buildVersionKey(key, txn.Position{}), append(buildVersionKey(key, position), 0), true, func(_, entry []byte) (bool, error) {
		found = decodeVersion(entry)
		return false, nil
	})
	return found, err
}

// scanVersions calls visit with each version of key at or after start, until it returns false.
func (h *rowHistory) scanVersions(key txn.Key, start txn.Position, visit func(*archive.Row) bool) error {
	return h.store.Scan(buildVersionKey(key, start), buildEntryKey(key, rowSuffix+1), false, func(_, entry []byte) (bool, error) {
		return visit(decodeVersion(entry)), nil
	})
}

// readRow returns the row at key that the transaction at position has left, or nil.
func (h *rowHistory) readRow(key txn.Key, position txn.Position) (row.Row, error) {
	if version, err := h.findVersion(key, position); err != nil || version != nil && len(version.Row) == 0 {
		return nil, err
	} else if version != nil {
		return version.Row, nil
	}
	relation := key.GetRelation()
	if h.finders[relation] == nil {
		manifest, err := h.backup.ReadManifest()
		if err != nil {
			return nil, err
		}
		h.finders[relation] = h.backup.NewRowFinder(slices.DeleteFunc(manifest.Segments, func(segment archive.Segment) bool {
			return segment.Home != key.GetHome() || relation < segment.FirstRelation || relation > segment.LastRelation
		}))
	}
	return h.finders[relation].FindRow(key)
}
