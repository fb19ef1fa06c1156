package gateway

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/parser"
)

const (
	// internalTimeout is the statement timeout of the gateway's own transactions.
	internalTimeout = 10 * time.Second
	// localPageRowCount bounds the time for which a background scan holds the shard's latch.
	localPageRowCount = 256
)

// RunBackgroundWork runs the transactions that no client waits for, until ctx ends.
func (g *Gateway) RunBackgroundWork(ctx context.Context) {
	var workers sync.WaitGroup
	workers.Go(func() { g.runDeferredCalls(ctx) })
	workers.Go(func() { g.removeUnusedReservations(ctx) })
	// Every replica would meet the same rows in these.
	for name, run := range map[string]func(context.Context){
		"schema change steps": g.schemaChanges.RunPendingWork, "abandoned schema changes": g.schemaChanges.SettleAbandonedStages,
		"dropped values": g.schemaChanges.SweepDroppedValues,
	} {
		workers.Go(func() { background.Supervise(ctx, g.Logger, name, run) })
	}
	workers.Wait()
}

// SuspectNode implements takeover.Prober.
func (g *Gateway) SuspectNode(node txn.NodeID) { g.Reads.SuspectNode(g.ReadClock(), node, 0) }

// ListOutliers implements takeover.Prober.
func (g *Gateway) ListOutliers() []txn.NodeID { return g.Reads.ListOutliers() }

// scanOwnBuckets calls visit with each page of the newest executed rows of span that this node stores.
// It sends no message and waits for no transaction.
func (g *Gateway) scanOwnBuckets(ctx context.Context, span txn.Span, visit func([]shard.KeyVersion) error) error {
	return g.scanOwnPages(ctx, shard.ReadRequest{Span: span}, visit)
}

// scanOwnPages is scanOwnBuckets for the Span and WithPersonal of request.
func (g *Gateway) scanOwnPages(ctx context.Context, request shard.ReadRequest, visit func([]shard.KeyVersion) error) error {
	s := newSession(g, &Settings{})
	request.Mode, request.Limit = shard.ReadGuessing, localPageRowCount
	for request.Span.Start != nil && ctx.Err() == nil && slices.Contains(g.listOwners(&request), g.Self) {
		page, err := (&source{session: s}).readPage(g.Self, &request)
		if err == nil {
			err = visit(page.Rows)
		}
		if err != nil {
			return err
		}
		request.Span.Start = page.Resume
	}
	return ctx.Err()
}

func parseInternalCall(call sql.InternalCall) (Call, error) {
	parsed, err := parser.ParseInternal(call.Text)
	return Call{Statement: &Statement{Parsed: parsed}, Arguments: call.Arguments}, err
}

// newInternalTransaction returns a transaction of the gateway's own.
func (s *session) newInternalTransaction(calls ...sql.InternalCall) (*transaction, error) {
	t := s.newTransaction()
	t.isInternal = true
	t.calls, t.bound = make([]Call, len(calls)), make([]*sql.Call, len(calls))
	for i, call := range calls {
		var err error
		if t.calls[i], err = parseInternalCall(call); err != nil {
			return nil, err
		}
	}
	return &t, nil
}

// writeInternal sequences call in a session of its own.
func (g *Gateway) writeInternal(call sql.InternalCall) error {
	_, _, err := g.queryInternal(txn.Position{}, internalTimeout, call)
	return err
}
