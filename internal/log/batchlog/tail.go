package batchlog

import (
	"errors"
	"fmt"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// ErrFork reports a batch that does not continue the stream that a replica holds.
var ErrFork = errors.New("the stream has forked")

// Tail is the last batch of a stream, without its entries. The zero value is the empty stream.
type Tail struct {
	txn.Batch
	// Hash is the PreviousHash of the next batch.
	Hash uint64
}

// NewTail returns the tail of a stream that ends in batch, whose encoding is encoded.
func NewTail(batch *txn.Batch, encoded []byte) Tail {
	tail := Tail{Batch: *batch, Hash: xxhash.Sum64(encoded)}
	tail.Entries, tail.Verdicts, tail.RepairedResults = nil, nil, nil
	return tail
}

// Extend advances t to batch, whose encoding is encoded. If batch is not t's successor, it returns
// ErrFork and leaves t unchanged.
func (t *Tail) Extend(batch *txn.Batch, encoded []byte) error {
	if batch.Sequence != t.Sequence+1 || batch.PreviousHash != t.Hash || !t.Seal.Less(batch.Seal) {
		return fmt.Errorf("batch %d with seal %v and previous hash %#x does not follow batch %d with seal %v and hash %#x: %w",
			batch.Sequence, batch.Seal, batch.PreviousHash, t.Sequence, t.Seal, t.Hash, ErrFork)
	}
	*t = NewTail(batch, encoded)
	return nil
}

// encode returns the data of a Raft snapshot. The batch's format version covers it.
func (t Tail) encode() []byte {
	var w codec.Writer
	w.PutFixed64(t.Hash)
	w.PutUint(uint64(t.FrozenBelow))
	t.Encode(&w)
	return w
}

func decodeTail(data []byte) (Tail, error) {
	r := codec.NewReader(data)
	hash, frozenBelow := r.GetFixed64(), txn.ViewNumber(r.GetUint())
	batch, err := txn.DecodeBatch(r.GetRemaining())
	batch.FrozenBelow = frozenBelow
	return Tail{Batch: batch, Hash: hash}, err
}
