package batchlog

import (
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/log/raftlog"
)

// ScanTails calls visit with the Tail of each batch that store holds for a group, in order. It returns that
// of the last truncated batch, or the zero Tail.
func ScanTails(store *raftlog.Store, id raftlog.GroupID, visit func(Tail)) (Tail, error) {
	snapshot, err := store.ScanLog(id, func(entry raftlog.Entry) error {
		return visitBatches(entry, func(batch *txn.Batch, encoded []byte) { visit(NewTail(batch, encoded)) })
	})
	if err != nil || snapshot.Index == 0 {
		return Tail{}, err
	}
	state, err := decodeSnapshot(snapshot.Data, nil)
	return state.tail, err
}

func visitBatches(entry raftlog.Entry, visit func(batch *txn.Batch, encoded []byte)) error {
	if len(entry.Public) == 0 || isFreezeEntry(entry) {
		return nil
	}
	batches, err := decodeEntry(entry)
	for _, encoded := range batches {
		batch, err := txn.DecodeBatch(encoded.Public)
		if err != nil {
			return err
		}
		visit(&batch, encoded.Public)
	}
	return err
}
