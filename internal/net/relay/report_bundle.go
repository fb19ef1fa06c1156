package relay

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// isReportKind reports whether every node of a region periodically sends a message of kind to the others, which replaces its last one.
func isReportKind(kind message.Kind) bool {
	return kind == message.ShardStatus || kind == message.PurgeReport || kind == message.CheckpointNotice
}

// report stands for the equal messages to several nodes.
type report struct {
	kind    message.Kind
	payload []byte
	// recipients has a bit for each node of the region, by placement.Location.GetRank.
	recipients []byte
}

func (r *report) hasRecipient(rank int) bool {
	return rank/8 < len(r.recipients) && r.recipients[rank/8]&(1<<(rank%8)) != 0
}

// reportBundle holds the reports that origin has sent between two ticks.
type reportBundle struct {
	origin  txn.NodeID
	sentAt  txn.Time
	reports []report
}

// addMessage replaces any earlier message of the same kind to the node with recipientRank.
func (b *reportBundle) addMessage(m message.Message, recipientRank int) {
	offset, bit := recipientRank/8, byte(1)<<(recipientRank%8)
	for _, earlier := range b.reports {
		if earlier.kind == m.Kind && earlier.hasRecipient(recipientRank) {
			earlier.recipients[offset] &^= bit
		}
	}
	index := slices.IndexFunc(b.reports, func(r report) bool { return r.kind == m.Kind && bytes.Equal(r.payload, m.Public) })
	if index < 0 {
		index, b.reports = len(b.reports), append(b.reports, report{kind: m.Kind, payload: m.Public})
	}
	r := &b.reports[index]
	r.recipients = append(r.recipients, make([]byte, max(offset+1-len(r.recipients), 0))...)
	r.recipients[offset] |= bit
}

func (b reportBundle) encode(w *codec.Writer) {
	w.PutUint(uint64(b.origin))
	w.PutInt(int64(b.sentAt))
	codec.PutList(w, b.reports, func(r report, w *codec.Writer) {
		w.PutByte(byte(r.kind))
		w.PutBytes(r.payload)
		w.PutBytes(r.recipients)
	})
}

func decodeBundle(r *codec.Reader) reportBundle {
	return reportBundle{origin: txn.NodeID(r.GetUint()), sentAt: txn.Time(r.GetInt()), reports: codec.GetList(r, func(r *codec.Reader) report {
		decoded := report{kind: message.Kind(r.GetByte()), payload: r.GetBytes(), recipients: r.GetBytes()}
		if !isReportKind(decoded.kind) {
			r.Fail()
		}
		return decoded
	})}
}
