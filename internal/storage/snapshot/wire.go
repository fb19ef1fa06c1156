package snapshot

import (
	"errors"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage"
)

// chunkID starts every message. It is the whole of a SnapshotRefusal. A SnapshotRequest adds whether the
// receiver's store is corrupt.
type chunkID struct {
	// transfer is chosen at random by the receiver. Chunks are numbered from 0.
	transfer, number uint64
}

func (id chunkID) encode() codec.Writer {
	var w codec.Writer
	w.PutFixed64(id.transfer)
	w.PutUint(id.number)
	return w
}

func decodeChunkID(r *codec.Reader) chunkID {
	return chunkID{transfer: r.GetFixed64(), number: r.GetUint()}
}

// chunk holds rows, or the next parts of the checkpoint's two states.
type chunk struct {
	// rows has distinct keys. A nil Row deletes the key.
	rows                 []storage.KeyVersion
	state, personalState []byte
	// isVerifying marks the empty chunks of a source that is still reading its own rows.
	isLast, isVerifying bool
	// mayLackValues is set unless Endpoint.HasAllValues holds for the source.
	mayLackValues bool
}

func (c *chunk) encode(to txn.NodeID, id chunkID) message.Message {
	public, private := id.encode(), codec.Writer(nil)
	codec.PutList(&public, c.rows, func(stored storage.KeyVersion, w *codec.Writer) {
		w.PutBytes(stored.Key)
		stored.Position.Encode(w)
		w.PutBytes(stored.Row)
		private.PutBytes(stored.Personal)
	})
	public.PutBytes(c.state)
	private.PutBytes(c.personalState)
	public.PutBool(c.isLast)
	public.PutBool(c.isVerifying)
	public.PutBool(c.mayLackValues)
	return message.Message{To: to, Kind: message.SnapshotChunk, Public: public, Personal: private}
}

// decodeChunk consumes the rest of a SnapshotChunk after its chunkID.
func decodeChunk(public *codec.Reader, personalPart []byte, isRebuild bool) (chunk, error) {
	private := codec.NewReader(personalPart)
	c := chunk{rows: codec.GetList(public, func(r *codec.Reader) storage.KeyVersion {
		return storage.KeyVersion{
			Key: txn.DecodeKey(r), Version: storage.Version{Position: txn.DecodePosition(r), Row: r.GetBytes(), Personal: private.GetBytes()},
		}
	})}
	c.state, c.personalState, c.isLast, c.isVerifying = public.GetBytes(), private.GetBytes(), public.GetBool(), public.GetBool()
	if c.mayLackValues = public.GetBool() || isRebuild; isRebuild {
		return c, public.Finish()
	}
	return c, errors.Join(public.Finish(), private.Finish())
}
