package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
)

const (
	// recordRetryInterval exceeds any round trip between regions. After it, the request also goes to another node.
	recordRetryInterval = 750 * time.Millisecond
	// maxRecordRequestCount bounds the requests that a node serves at once. Further ones are dropped.
	maxRecordRequestCount = 256
)

// RecordErasures implements gateway.Config.RecordErasures. Only the nodes of a home can reach its backups, and any
// of them will do, so it asks them in turn, starting with itself if it is one.
func (a *Agent) RecordErasures(ctx context.Context, span txn.Span, position txn.Position) error {
	backups, err := a.listOwnBackups(position.Era)
	if err != nil || len(backups) == 0 {
		return err
	}
	id, replied := rand.Uint64(), make(chan struct{})
	a.awaitedReplies.Store(id, replied)
	defer a.awaitedReplies.Delete(id)
	var request codec.Writer
	request.PutFixed64(id)
	span.Encode(&request)
	position.Encode(&request)
	home := span.Start.GetHome()
	nodes := a.Topology.ListRegionNodes(home)
	index := slices.Index(nodes, a.Self)
	if index < 0 {
		index = rand.IntN(len(nodes))
	}
	for ; ; index += 1 + rand.IntN(len(nodes)-1) {
		a.Send(message.Message{To: nodes[index%len(nodes)], Kind: message.ErasureRecordRequest, Public: request})
		select {
		case <-replied:
			return nil
		case <-ctx.Done():
			return fmt.Errorf("no node of region %q has confirmed it: %w", a.Topology.GetHomeName(home), ctx.Err())
		case <-time.After(recordRetryInterval):
		}
	}
}

// Receive handles an ErasureRecordRequest or an ErasureRecordReply without blocking. An error means that m is malformed.
func (a *Agent) Receive(m message.Message) error {
	r := codec.NewReader(slices.Clone(m.Public))
	id := r.GetFixed64()
	if m.Kind == message.ErasureRecordReply {
		if replied, isAwaited := a.awaitedReplies.LoadAndDelete(id); isAwaited {
			close(replied.(chan struct{}))
		}
		return r.Finish()
	}
	span, position := txn.DecodeSpan(&r), txn.DecodePosition(&r)
	if err := r.Finish(); err != nil {
		return err
	}
	if pending := sql.NewPendingErasureSpan(a.region); !pending.Contains(span.Start) || bytes.Compare(span.End, pending.End) > 0 {
		return errors.New("the span is outside the pending erasures of this node's home")
	}
	a.recordRequests.TryGo(func() error {
		// The purge meets the same error, and logs it once.
		if a.writeLedgers(span, position) == nil {
			var reply codec.Writer
			reply.PutFixed64(id)
			a.Send(message.Message{To: m.From, Kind: message.ErasureRecordReply, Public: reply})
		}
		return nil
	})
	return nil
}
