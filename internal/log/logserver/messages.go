package logserver

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// NewSubmit returns the message that asks node to, the leader of stream, to sequence an encoded
// txn.Record. stream.Partition must be the record's ID.SelectPartition. There is no reply: the record
// either appears in the stream, at most once however often it is submitted, or expires.
func NewSubmit(to txn.NodeID, stream txn.Stream, record, personal []byte) message.Message {
	return NewResolvableSubmit(to, stream, record, personal, txn.Resolution{})
}

// NewResolvableSubmit is NewSubmit for a record that may appear in the stream as resolution.Record instead.
func NewResolvableSubmit(to txn.NodeID, stream txn.Stream, record, personal []byte, resolution txn.Resolution) message.Message {
	w := make(codec.Writer, 0, 24+len(record)+resolution.GetByteCount())
	stream.Encode(&w)
	kind := message.Submit
	if resolution.BoundEra != 0 {
		kind = message.ProvisionalSubmit
		w.PutUint(uint64(resolution.BoundEra))
	}
	w.PutBytes(resolution.Record)
	w.PutBytes(resolution.ReadSet)
	w.PutBytes(resolution.Inputs)
	return message.Message{To: to, Kind: kind, Public: append(w, record...), Personal: personal}
}

// DecodeSubmit decodes a message whose Kind.IsSubmit.
func DecodeSubmit(m message.Message) (stream txn.Stream, record []byte, resolution txn.Resolution, err error) {
	r := codec.NewReader(m.Public)
	stream = txn.DecodeStream(&r)
	if m.Kind == message.ProvisionalSubmit {
		resolution.BoundEra = txn.Era(r.GetUint())
	}
	resolution.Record, resolution.ReadSet, resolution.Inputs = r.GetBytes(), r.GetBytes(), r.GetBytes()
	return stream, r.GetRemaining(), resolution, r.Err()
}

// StreamSequence names a batch.
type StreamSequence struct {
	Stream   txn.Stream
	Sequence uint64
}

// NewProgress returns the message which states that the sender's durable checkpoint covers each
// stream through the given batch. Every node repeats it to every replica in its region, since a
// replica forgets the reports when it restarts. The receiver ignores streams that it does not store.
func NewProgress(to txn.NodeID, checkpoints []StreamSequence) message.Message {
	return encodeProgress(to, progressReport{sequences: checkpoints})
}

// progressReport describes the sender's checkpoint, or one of its region's mirrors.
type progressReport struct {
	sequences    []StreamSequence
	isFromMirror bool
	// releasedSequence is the result of the mirror's getReleasedSequence.
	releasedSequence uint64
}

func encodeProgress(to txn.NodeID, progress progressReport) message.Message {
	var w codec.Writer
	w.PutBool(progress.isFromMirror)
	w.PutUint(progress.releasedSequence)
	codec.PutList(&w, progress.sequences, func(report StreamSequence, w *codec.Writer) {
		report.Stream.Encode(w)
		w.PutUint(report.Sequence)
	})
	return message.Message{To: to, Kind: message.Progress, Public: w}
}

func decodeProgress(m message.Message) (progressReport, error) {
	r := codec.NewReader(m.Public)
	progress := progressReport{isFromMirror: r.GetBool(), releasedSequence: r.GetUint(), sequences: codec.GetList(&r, func(r *codec.Reader) StreamSequence {
		return StreamSequence{Stream: txn.DecodeStream(r), Sequence: r.GetUint()}
	})}
	return progress, r.Finish()
}

// ReplicaProgress is how far one replica's log of a stream reaches.
type ReplicaProgress struct {
	Stream txn.Stream
	Term   uint64
	// Leader is 0 if the replica knows of none.
	Leader txn.NodeID
	// Appended is at or above every batch in the log, committed or not.
	Appended txn.Seal
	// Committed covers the applied batches, and those that this follower has helped another to commit. If IsCommitKnown
	// is set, the replica leads Term, and only its followers can have committed a later batch by that term.
	Committed     txn.Seal
	IsCommitKnown bool
}

// NewReadIndexRequest returns the message that asks for the ReplicaProgress of each regional group on
// node to whose home is in homes.
func NewReadIndexRequest(to txn.NodeID, round uint64, homes txn.HomeSet) message.Message {
	var w codec.Writer
	w.PutUint(round)
	w.PutUint(uint64(homes))
	return message.Message{To: to, Kind: message.ReadIndexRequest, Public: w}
}

func decodeReadIndexRequest(m message.Message) (round uint64, homes txn.HomeSet, err error) {
	r := codec.NewReader(m.Public)
	round, homes = r.GetUint(), txn.HomeSet(r.GetUint())
	return round, homes, r.Finish()
}

// NewReadIndexReply answers a request of NewReadIndexRequest.
func NewReadIndexReply(to txn.NodeID, round uint64, replicas []ReplicaProgress) message.Message {
	w := make(codec.Writer, 0, 16+32*len(replicas))
	w.PutUint(round)
	codec.PutList(&w, replicas, func(progress ReplicaProgress, w *codec.Writer) {
		progress.Stream.Encode(w)
		w.PutUint(progress.Term)
		w.PutUint(uint64(progress.Leader))
		progress.Appended.Encode(w)
		progress.Committed.Encode(w)
		w.PutBool(progress.IsCommitKnown)
	})
	return message.Message{To: to, Kind: message.ReadIndexReply, Public: w}
}

// DecodeReadIndexReply decodes the reply to NewReadIndexRequest.
func DecodeReadIndexReply(m message.Message) (round uint64, replicas []ReplicaProgress, err error) {
	r := codec.NewReader(m.Public)
	round = r.GetUint()
	replicas = codec.GetList(&r, func(r *codec.Reader) ReplicaProgress {
		return ReplicaProgress{
			Stream: txn.DecodeStream(r), Term: r.GetUint(), Leader: txn.NodeID(r.GetUint()),
			Appended: txn.DecodeSeal(r), Committed: txn.DecodeSeal(r), IsCommitKnown: r.GetBool(),
		}
	})
	return round, replicas, r.Finish()
}

// NewClockProbe returns the message that asks for the clock of node to. sentAt is echoed.
func NewClockProbe(to txn.NodeID, sentAt txn.Time) message.Message {
	var w codec.Writer
	w.PutInt(int64(sentAt))
	return message.Message{To: to, Kind: message.ClockProbe, Public: w}
}

func decodeClockProbe(m message.Message) (sentAt txn.Time, err error) {
	r := codec.NewReader(m.Public)
	sentAt = txn.Time(r.GetInt())
	return sentAt, r.Finish()
}

func newClockReply(to txn.NodeID, sentAt, receivedAt txn.Time) message.Message {
	var w codec.Writer
	w.PutInt(int64(sentAt))
	w.PutInt(int64(receivedAt))
	return message.Message{To: to, Kind: message.ClockReply, Public: w}
}

// DecodeClockReply decodes the reply to NewClockProbe. receivedAt is by the replying node's clock.
func DecodeClockReply(m message.Message) (sentAt, receivedAt txn.Time, err error) {
	r := codec.NewReader(m.Public)
	sentAt, receivedAt = txn.Time(r.GetInt()), txn.Time(r.GetInt())
	return sentAt, receivedAt, r.Finish()
}

// NewEraSchedule returns the message that tells the home logs on node to, which must be in the
// sender's region, the newest eras that the region has mirrored and their start times. Receivers
// merge schedules in memory, so the sender repeats it to every replica of its home's logs.
func NewEraSchedule(to txn.NodeID, starts []txn.Seal) message.Message {
	var w codec.Writer
	codec.PutList(&w, starts, txn.Seal.Encode)
	return message.Message{To: to, Kind: message.EraSchedule, Public: w}
}

func decodeEraSchedule(m message.Message) ([]txn.Seal, error) {
	r := codec.NewReader(m.Public)
	starts := codec.GetList(&r, txn.DecodeSeal)
	return starts, r.Finish()
}

// NewCertify returns the message that gives a certificate to node to, the leader of stream.
func NewCertify(to txn.NodeID, stream txn.Stream, certificate txn.Certificate) message.Message {
	w := make(codec.Writer, 0, 24)
	stream.Encode(&w)
	certificate.Encode(&w)
	return message.Message{To: to, Kind: message.Certify, Public: w}
}

// DecodeCertificate decodes a message of Kind Certify or CertificateNotice.
func DecodeCertificate(m message.Message) (txn.Stream, txn.Certificate, error) {
	r := codec.NewReader(m.Public)
	stream, certificate := txn.DecodeStream(&r), txn.DecodeCertificate(&r)
	return stream, certificate, r.Finish()
}
