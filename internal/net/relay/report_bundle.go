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
	// recipients has a bit for each node of the region, by its index in Topology.ListRegionNodes.
	recipients []byte
}

func (r *report) hasRecipient(index int) bool {
	return index/8 < len(r.recipients) && r.recipients[index/8]&(1<<(index%8)) != 0
}

// reportBundle holds the reports that origin has sent between two ticks.
type reportBundle struct {
	origin  txn.NodeID
	sentAt  txn.Time
	reports []report
}

// addMessage replaces any earlier message of the same kind to the node at recipientIndex among nodeCount.
func (b *reportBundle) addMessage(m message.Message, recipientIndex, nodeCount int) {
	offset, bit := recipientIndex/8, byte(1)<<(recipientIndex%8)
	for _, earlier := range b.reports {
		if earlier.kind == m.Kind {
			earlier.recipients[offset] &^= bit
		}
	}
	index := slices.IndexFunc(b.reports, func(r report) bool { return r.kind == m.Kind && bytes.Equal(r.payload, m.Public) })
	if index < 0 {
		index, b.reports = len(b.reports), append(b.reports, report{m.Kind, m.Public, make([]byte, (nodeCount+7)/8)})
	}
	b.reports[index].recipients[offset] |= bit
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
