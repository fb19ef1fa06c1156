package logserver

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// NewFreeze returns the message that asks the mirror of stream on node to, which must be in the
// sender's region, to stop certifying for the views below view. The mirror's leader answers each
// request that finds the freeze committed, so the sender repeats it.
func NewFreeze(to txn.NodeID, stream txn.Stream, view txn.ViewNumber) message.Message {
	var w codec.Writer
	stream.Encode(&w)
	w.PutUint(uint64(view))
	return message.Message{To: to, Kind: message.Freeze, Public: w}
}

// DecodeFreeze is the inverse of NewFreeze.
func DecodeFreeze(m message.Message) (txn.Stream, txn.ViewNumber, error) {
	r := codec.NewReader(m.Public)
	stream, view := txn.DecodeStream(&r), txn.ViewNumber(r.GetUint())
	return stream, view, r.Finish()
}

// NewFreezeReply returns the answer to NewFreeze. tail describes the end of the mirror's committed log.
func NewFreezeReply(to txn.NodeID, stream txn.Stream, tail txn.Certificate) message.Message {
	reply := NewCertify(to, stream, tail)
	reply.Kind = message.FreezeReply
	return reply
}

// DecodeFreezeReply is the inverse of NewFreezeReply.
func DecodeFreezeReply(m message.Message) (txn.Stream, txn.Certificate, error) {
	return DecodeCertificate(m)
}

func (s *Server) handleFreeze(m message.Message) error {
	stream, view, err := DecodeFreeze(m)
	if err != nil {
		return err
	}
	if err := s.checkSameRegion(m.From); err != nil {
		return err
	}
	r, err := s.findMirror(stream)
	if err != nil {
		return err
	}
	r.log.Freeze(view)
	// A report below a lost certificate would let the fence abort a committed record.
	if tail := r.log.GetTail(); tail.FrozenBelow >= view && !r.log.IsBehindPromise() && r.log.GetGroupStatus().Leader == s.config.Self {
		s.config.Send(NewFreezeReply(m.From, stream, tail.BuildCertificate(s.region)))
	}
	return nil
}
