package txn

import (
	"fmt"

	"github.com/domicile-db/domicile/internal/base/codec"
)

// batchVersion is the format version of batches and of the records in them. A batch without a SchemaEra has version 3. Version 2
// ends after the entries. In version 1, no record has an InputLimit or is resolved either.
const batchVersion = 4

// Certificate states that region Witness durably mirrored a stream through Seal before it froze any
// view from FrozenBelow on. It counts for each of those views that has Witness among its witnesses.
type Certificate struct {
	Witness     Home
	FrozenBelow ViewNumber
	Seal        Seal
}

// Encode appends c.
func (c Certificate) Encode(w *codec.Writer) {
	w.PutByte(byte(c.Witness))
	w.PutUint(uint64(c.FrozenBelow))
	c.Seal.Encode(w)
}

// DecodeCertificate consumes a Certificate.
func DecodeCertificate(r *codec.Reader) Certificate {
	return Certificate{Witness: Home(r.GetByte()), FrozenBelow: ViewNumber(r.GetUint()), Seal: DecodeSeal(r)}
}

// Entry is an encoded record and its index in the whole batch.
type Entry struct {
	Index  uint32
	Record []byte
}

// Batch is the public section of one log entry of a stream. A slice of a batch is a Batch with a
// subset of the entries, verdicts and repaired results.
type Batch struct {
	// Sequence numbers the batches of a stream from 1, without gaps.
	Sequence uint64
	// Seal is strictly above the previous batch's. In the global log it is the era that the batch
	// opens and the time at which that era starts.
	Seal Seal
	// PreviousHash is the hash of the previous batch's encoding.
	PreviousHash uint64
	// Leader is the node that sealed the batch. Gateways submit to the newest batch's Leader.
	Leader NodeID
	// StartsTerm is set in the first batch of a leadership. Leader has dropped the records that it had not
	// committed before, even if it also sealed the previous batch.
	StartsTerm bool
	// MirroredSequence is the highest batch that every region is known to store durably, and that none keeps for one of
	// its zones.
	MirroredSequence uint64
	// MirroredTimes holds, by region, the seal time of the highest batch that it is known to store durably.
	// It is empty in the global log.
	MirroredTimes []Time
	// Certificates holds the highest certificate of each witness that the leader has received.
	Certificates []Certificate
	Entries      []Entry
	// Verdicts is in order of position, and RepairedResults in that of the entries.
	Verdicts        []Verdict
	RepairedResults []RepairedResult
	// SchemaEra is the last era through Seal.Era that has changed a global row on which the format or the keys of write sets depend.
	// It is 0 if the leader does not know it, and below cluster version 5.
	SchemaEra Era
	// FrozenBelow is the view below which a mirror had stopped certifying when it appended the batch. It
	// differs between regions, so logs and feeds carry it beside the encoding.
	FrozenBelow ViewNumber
}

// HasRecords reports whether b has an entry, or a verdict for an earlier one.
func (b *Batch) HasRecords() bool { return len(b.Entries)+len(b.Verdicts) > 0 }

// BuildCertificate returns what b certifies once the mirror in region witness has committed it.
func (b *Batch) BuildCertificate(witness Home) Certificate {
	return Certificate{Witness: witness, FrozenBelow: b.FrozenBelow, Seal: b.Seal}
}

// Encode appends b.
func (b *Batch) Encode(w *codec.Writer) {
	if b.SchemaEra == 0 {
		w.PutByte(3)
	} else {
		w.PutByte(batchVersion)
	}
	w.PutUint(b.Sequence)
	b.Seal.Encode(w)
	w.PutFixed64(b.PreviousHash)
	w.PutUint(uint64(b.Leader))
	w.PutBool(b.StartsTerm)
	w.PutUint(b.MirroredSequence)
	codec.PutList(w, b.MirroredTimes, func(t Time, w *codec.Writer) { w.PutInt(int64(b.Seal.Time - t)) })
	codec.PutList(w, b.Certificates, Certificate.Encode)
	codec.PutList(w, b.Entries, func(entry Entry, w *codec.Writer) {
		w.PutUint(uint64(entry.Index))
		w.PutBytes(entry.Record)
	})
	codec.PutList(w, b.Verdicts, Verdict.Encode)
	codec.PutList(w, b.RepairedResults, RepairedResult.Encode)
	if b.SchemaEra != 0 {
		w.PutUint(uint64(b.SchemaEra))
	}
}

// DecodeBatch decodes a batch. The result aliases data.
func DecodeBatch(data []byte) (Batch, error) {
	r := codec.NewReader(data)
	batch, err := decodeBatchHeader(&r)
	if err != nil {
		return Batch{}, err
	}
	batch.Entries = codec.GetList(&r, func(r *codec.Reader) Entry { return Entry{Index: uint32(r.GetUint()), Record: r.GetBytes()} })
	if version := data[0]; version >= 3 {
		batch.Verdicts, batch.RepairedResults = codec.GetList(&r, DecodeVerdict), codec.GetList(&r, DecodeRepairedResult)
	}
	if version := data[0]; version >= 4 {
		batch.SchemaEra = Era(r.GetUint())
	}
	return batch, r.Finish()
}

// DecodeBatchHeader decodes only the fields before Entries.
func DecodeBatchHeader(data []byte) (Batch, error) {
	r := codec.NewReader(data)
	return decodeBatchHeader(&r)
}

func decodeBatchHeader(r *codec.Reader) (Batch, error) {
	if version := r.GetByte(); version < 1 || version > batchVersion {
		return Batch{}, fmt.Errorf("batch format version %d, expected 1 to %d: %w", version, batchVersion, codec.ErrCorrupt)
	}
	batch := Batch{
		Sequence: r.GetUint(), Seal: DecodeSeal(r), PreviousHash: r.GetFixed64(), Leader: NodeID(r.GetUint()), StartsTerm: r.GetBool(),
		MirroredSequence: r.GetUint(), MirroredTimes: codec.GetList(r, func(r *codec.Reader) Time { return Time(r.GetInt()) }),
		Certificates: codec.GetList(r, DecodeCertificate),
	}
	for region, age := range batch.MirroredTimes {
		batch.MirroredTimes[region] = batch.Seal.Time - age
	}
	return batch, r.Err()
}
