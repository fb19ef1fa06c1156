package logserver

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// SealedBatch identifies the last batch of one stream in a checkpoint.
type SealedBatch struct {
	StreamSequence
	SealTime txn.Time
}

func (b SealedBatch) encode() (w codec.Writer) {
	b.Stream.Encode(&w)
	w.PutUint(b.Sequence)
	w.PutInt(int64(b.SealTime))
	return w
}

func decodeSealedBatch(r *codec.Reader) SealedBatch {
	return SealedBatch{StreamSequence: StreamSequence{Stream: txn.DecodeStream(r), Sequence: r.GetUint()}, SealTime: txn.Time(r.GetInt())}
}

// NewBatchVerificationRequest returns the message that asks node to, a sequencer of batch.Stream, for the result of
// batchlog.Log.VerifyBatch. There is no reply while that is unknown.
func NewBatchVerificationRequest(to txn.NodeID, batch SealedBatch) message.Message {
	return message.Message{To: to, Kind: message.BatchVerificationRequest, Public: batch.encode()}
}

// DecodeBatchVerificationRequest reverses NewBatchVerificationRequest.
func DecodeBatchVerificationRequest(m message.Message) (SealedBatch, error) {
	r := codec.NewReader(m.Public)
	batch := decodeSealedBatch(&r)
	return batch, r.Finish()
}

// BatchVerification is the result of batchlog.Log.VerifyBatch. IsFinal is batchlog.Log.HasAppliedLeaderEntry.
type BatchVerification struct {
	Batch            SealedBatch
	IsValid, IsFinal bool
}

// NewBatchVerificationReply answers a request of NewBatchVerificationRequest.
func NewBatchVerificationReply(to txn.NodeID, result BatchVerification) message.Message {
	w := result.Batch.encode()
	w.PutBool(result.IsValid)
	w.PutBool(result.IsFinal)
	return message.Message{To: to, Kind: message.BatchVerificationReply, Public: w}
}

// DecodeBatchVerificationReply reverses NewBatchVerificationReply.
func DecodeBatchVerificationReply(m message.Message) (BatchVerification, error) {
	r := codec.NewReader(m.Public)
	result := BatchVerification{Batch: decodeSealedBatch(&r), IsValid: r.GetBool(), IsFinal: r.GetBool()}
	return result, r.Finish()
}

func (s *Server) handleBatchVerificationRequest(m message.Message) error {
	batch, err := DecodeBatchVerificationRequest(m)
	if err != nil {
		return err
	}
	r, err := s.findSequencer(batch.Stream)
	if err != nil {
		return err
	}
	if isValid, isKnown := r.log.VerifyBatch(batch.Sequence, batch.SealTime); isKnown {
		s.config.Send(NewBatchVerificationReply(m.From, BatchVerification{Batch: batch, IsValid: isValid, IsFinal: r.log.HasAppliedLeaderEntry()}))
	}
	return nil
}
