package backup

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

const (
	// recordRetryInterval exceeds any round trip between regions. After it, the request also goes to another node.
	recordRetryInterval = 750 * time.Millisecond
	// maxRecordRequestCount bounds the requests that a node serves at once. Further ones are dropped.
	maxRecordRequestCount = 256
)

// PrepareErasures implements gateway.Config.PrepareErasures.
func (a *Agent) PrepareErasures(ctx context.Context, erasures erasureguard.TentativeErasures) error {
	if !isPreview(erasures) {
		return a.prepareErasures(ctx, erasures)
	}
	_, err := callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.prepareErasures(ctx, erasures) })
	if err == nil || isQuestion(err) {
		return err
	} else if a.mayCommitUnchecked(erasures) {
		return nil
	}
	return sqlerr.New(sqlerr.HomeUnavailable, "the erasure cannot check whether a backup of home %q has another holder of its key", a.Topology.GetHomeName(erasures.Home)).
		WithHint("Repeat it once 'domicile backup list' shows every backup as complete, or call domicile.erase_reused_key with 'current'.")
}

// mayCommitUnchecked reports whether no question of RecordErasures could concern the live values that erasures clear.
func (a *Agent) mayCommitUnchecked(erasures erasureguard.TentativeErasures) bool {
	global, c, err := a.Gateway.LoadEra(a.Runner.GetHomeEra())
	return err == nil && !a.newRepositoryView(global, c).hasAmbiguousRequest(listRequests(erasures))
}

func (a *Agent) prepareErasures(ctx context.Context, erasures erasureguard.TentativeErasures) error {
	view, err := a.loadRepositoryView(0)
	if len(view.own) == 0 && (len(view.readOnly) == 0 || !isPreview(erasures)) {
		return err
	}
	linkTimeout := computeLateLinkTimeout(ctx)
	if erasures.Home == a.region {
		for {
			_, err := callUnlessObsolete(ctx, nil, func() (struct{}, error) { return struct{}{}, a.prepareOwnErasures(erasures, linkTimeout) })
			if !errors.Is(err, errHoldersUnregistered) || !clock.SleepUnlessDone(ctx, recordRetryInterval) {
				return err
			}
		}
	}
	var request codec.Writer
	erasures.Transaction.Encode(&request)
	request.PutInt(int64(erasures.AttemptNumber))
	request.PutInt(int64(erasures.CommitDeadline))
	codec.PutList(&request, erasures.Rows, func(stored row.Row, w *codec.Writer) { w.PutBytes(stored) })
	request.PutInt(int64(linkTimeout))
	return a.askHome(ctx, erasures.Home, message.ErasurePrepareRequest, request)
}

// RecordErasures implements gateway.Config.RecordErasures.
func (a *Agent) RecordErasures(ctx context.Context, span txn.Span, position txn.Position) error {
	view, err := a.loadRepositoryView(position.Era)
	if err != nil || !view.recordsErasures() {
		return err
	}
	var request codec.Writer
	span.Encode(&request)
	position.Encode(&request)
	return a.askHome(ctx, span.Start.GetHome(), message.ErasureRecordRequest, request)
}

// askHome returns once a node of home has served a request. Only those nodes can reach its backups, and any of them
// will do, so it asks them in turn, starting with itself if it is one.
func (a *Agent) askHome(ctx context.Context, home txn.Home, kind message.Kind, body []byte) error {
	id, replied := rand.Uint64(), make(chan error, 1)
	a.awaitedReplies.Store(id, replied)
	defer a.awaitedReplies.Delete(id)
	var request codec.Writer
	request.PutFixed64(id)
	request = append(request, body...)
	nodes := a.Topology.ListRegionNodes(home)
	index := slices.Index(nodes, a.Self)
	if index < 0 {
		index = rand.IntN(len(nodes))
	}
	for ; ; index += 1 + rand.IntN(len(nodes)-1) {
		a.Send(message.Message{To: nodes[index%len(nodes)], Kind: kind, Public: request})
		select {
		case question := <-replied:
			return question
		case <-ctx.Done():
			return fmt.Errorf("no node of region %q has confirmed it: %w", a.Topology.GetHomeName(home), ctx.Err())
		case <-time.After(recordRetryInterval):
		}
	}
}

// Receive handles a request of askHome or its reply without blocking. An error means that m is malformed.
func (a *Agent) Receive(m message.Message) error {
	r := codec.NewReader(slices.Clone(m.Public))
	id := r.GetFixed64()
	var serve func() error
	repliesAfterError := func() bool { return false }
	switch m.Kind {
	case message.ErasureRecordReply:
		var question error
		if text := r.GetString(); r.Finish() != nil {
			return r.Finish()
		} else if text != "" {
			question = newQuestion(text)
		}
		if replied, isAwaited := a.awaitedReplies.LoadAndDelete(id); isAwaited {
			replied.(chan error) <- question
		}
		return nil
	case message.ErasurePrepareRequest:
		erasures := erasureguard.TentativeErasures{Transaction: txn.DecodeID(&r), AttemptNumber: int(r.GetInt()), CommitDeadline: txn.Time(r.GetInt())}
		erasures.Rows = codec.GetList(&r, func(r *codec.Reader) row.Row { return r.GetBytes() })
		linkTimeout := min(time.Duration(r.GetInt()), maxLateLinkTimeout)
		serve = func() error { return a.prepareOwnErasures(erasures, linkTimeout) }
		repliesAfterError = func() bool { return isPreview(erasures) && a.mayCommitUnchecked(erasures) }
	default:
		span, position := txn.DecodeSpan(&r), txn.DecodePosition(&r)
		if pending := erasure.NewPendingSpan(a.region); !pending.Contains(span.Start) || bytes.Compare(span.End, pending.End) > 0 {
			return errors.New("the span is outside the pending erasures of this node's home")
		}
		serve = func() error { return a.recordOwnErasures(span, position) }
	}
	if err := r.Finish(); err != nil {
		return err
	}
	a.recordRequests.TryGo(func() error {
		var reply codec.Writer
		reply.PutFixed64(id)
		if err := background.Call(serve); isQuestion(err) {
			reply.PutString(sqlerr.Convert(err).Message)
		} else if err == nil || repliesAfterError() {
			reply.PutString("")
		} else {
			// The purge meets the same error, and logs it once.
			return nil
		}
		a.Send(message.Message{To: m.From, Kind: message.ErasureRecordReply, Public: reply})
		return nil
	})
	return nil
}
