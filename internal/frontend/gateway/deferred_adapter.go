package gateway

import (
	"context"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/advisorylock"
	"github.com/domicile-db/domicile/internal/frontend/deferred"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// deferredLockTimeout ends an attempt that waits for an advisory lock with 55P03, which is retried without limit.
const deferredLockTimeout = time.Second

// deferredHolderTimeout replaces it while the attempt holds a lock. It outlasts the detection of a deadlock, which ends only one
// call of the cycle. Calls that time out together would retry together.
const deferredHolderTimeout = 4 * time.Second

func (g *Gateway) runDeferredCalls(ctx context.Context) {
	deferred.RunQueues(ctx, deferred.Config{
		Gateway: deferredGateway{g}, Region: g.region, Zone: g.Topology.GetLocation(g.Self).Zone,
		Homes: g.Topology.GetHomes(), Steps: g.DeferredSteps, WaitForTick: clock.WaitForTick,
	})
}

// deferredGateway implements deferred.Gateway.
type deferredGateway struct{ *Gateway }

func (g deferredGateway) IsCaughtUp() bool {
	return g.Executor.IsCaughtUp() && g.checkUpgraded() == nil
}

func (g deferredGateway) GetFrontierTime() txn.Time { return g.getFrontier(g.region).Time }

func (g deferredGateway) GetReplica(zone int) txn.NodeID {
	for _, node := range g.Topology.ListBucketReplicas(g.Self) {
		if g.Topology.GetLocation(node).Zone == zone {
			return node
		}
	}
	return g.Self
}

func (g deferredGateway) IsRestoring() bool { return g.isRestoring() }

func (g deferredGateway) ScanOwnBuckets(ctx context.Context, span txn.Span, visit func([]deferred.Entry) error) error {
	return g.scanOwnBuckets(ctx, span, func(rows []shard.KeyVersion) error {
		entries := make([]deferred.Entry, len(rows))
		for i, stored := range rows {
			entries[i] = deferred.Entry{Key: stored.Key, Row: stored.Row, Position: stored.Position}
		}
		return visit(entries)
	})
}

func (g deferredGateway) WriteInternal(call sql.InternalCall) error { return g.writeInternal(call) }

func (g deferredGateway) OpenSession(call *sql.DeferredCall, token txn.Position, timeout time.Duration, checkInterrupt func() error) deferred.Session {
	s := newSession(g.Gateway, &Settings{StatementTimeout: timeout, LockTimeout: deferredLockTimeout, Role: call.Role})
	s.checkInterrupt, s.runsDeferredCall, s.deferredCallID = checkInterrupt, true, call.ComputeID()
	s.startCall()
	s.observe(token)
	s.importedToken = token // the call follows every setval that the session that queued it had seen
	return &deferredSession{session: s}
}

// deferredSession implements deferred.Session.
type deferredSession struct {
	*session
	// prepared is nil until PrepareTransaction has succeeded.
	prepared *transaction
}

// IsEntryAvailable reports whether the entry exists with no transaction pending on it. An attempt that
// a cut has left in doubt stays pending until the heal, and every further one would queue behind it.
func (s *deferredSession) IsEntryAvailable(key txn.Key) bool {
	g := s.gateway
	request := shard.ReadRequest{Span: txn.Span{Start: key}, Position: g.getFrontier(g.region).GetLastPosition(), Mode: shard.ReadWithoutWaiting}
	page, err := s.reader.sendRead(g.Self, &request)
	return err == nil && page.Status == shard.ReadServed && len(page.Rows) > 0
}

func (s *deferredSession) PrepareTransaction(call *sql.DeferredCall, key txn.Key) error {
	era, err := s.loadCurrentEra()
	if err != nil {
		return err
	}
	if call.AwaitsPublication(era.catalog, s.gateway.region) {
		return deferred.ErrUnpublished
	}
	s.observe(txn.Position{Era: era.number})
	if call.TimeZone != "" {
		if s.settings.TimeZone, err = value.LoadTimeZone(call.TimeZone); err != nil {
			return err
		}
	}
	invocation, parameterOIDs, err := call.NewInvocation(era.catalog)
	if err != nil {
		return err
	}
	t, err := s.newInternalTransaction(sql.NewDequeue(key), invocation)
	if err != nil {
		return err
	}
	// The routine is a client's code, and gets no privilege from running in the background.
	statement := t.calls[1].Statement
	statement.Parsed.IsInternal, statement.ParameterOIDs = false, parameterOIDs
	s.prepared, s.deferredCallKey, t.isDeferred = t, key, true
	return s.writer.bindCall(t, era, 1)
}

// checkCallIsQueued ends an attempt on a deferred call that another has finished, so that it keeps no lock from later calls.
func (s *session) checkCallIsQueued(readRow func(txn.Key) (row.Row, error)) error {
	if s.deferredCallKey == nil {
		return nil
	}
	entry, err := readRow(s.deferredCallKey)
	if len(entry) == 0 && err == nil {
		return advisorylock.ErrOtherAttempt
	}
	return err
}

func (s *deferredSession) FindHomes() (txn.HomeSet, error) {
	guess, err := s.writer.reconnoiterUntilConsistent(s.prepared, false)
	if err == nil && guess.erases {
		err = s.prepared.appendErasureCheck()
	}
	if err != nil {
		if homes := sqlerr.Convert(err).UnavailableHomes & s.gateway.Topology.GetHomes().Without(s.gateway.region); homes != 0 {
			// The call moves to the queue of that home, where it delays no local call.
			return homes, nil
		}
		return 0, err
	}
	return guess.recorder.GetAccesses().CollectTakenHomes(), nil
}

func (s *deferredSession) CommitTransaction() error {
	_, err := s.writer.write(s.prepared)
	return s.cancelErasures(s.prepared, err)
}

func (s *deferredSession) ReleaseLocks() {
	if s.effects != nil {
		s.effects.locks.ReleaseAllLocks()
	}
}

// AwaitHomes also fails if a lock or a sequence of the attempt has stalled, since that log may appear healthy.
func (s *deferredSession) AwaitHomes(homes txn.HomeSet) error {
	for home := range s.stalledHomes.All() {
		return s.gateway.newUnavailableError(home)
	}
	return s.awaitHomes(homes)
}

func (s *deferredSession) RestartTimeout() { s.startCall() }

func (s *deferredSession) CheckDeadline() error { return s.checkDeadline() }

func (s *deferredSession) GetFunctionTime() time.Duration { return s.functions.functionTime }

func (s *deferredSession) GetRequestedSleepTime() time.Duration {
	return s.functions.requestedSleepTime
}
