package gateway

import (
	"context"
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/value"
	"github.com/domicile-db/domicile/internal/storage"
)

// deferredStep is what one attempt did with a queue entry. It is the label of Config.DeferredSteps.
type deferredStep string

const (
	stepCompleted deferredStep = "completed"
	stepRequeued  deferredStep = "requeued"
	stepFailed    deferredStep = "failed"
	// stepRetried means a transient error, after which the entry may or may not be in its queue.
	stepRetried deferredStep = "retried"
	// stepPostponed means that the call is expensive, and that enough others are waiting.
	stepPostponed deferredStep = "postponed"
	// stepSkipped means that another transaction had taken the entry, or was pending on it, and
	// stepDuplicated that this became known only after a record was sequenced.
	stepSkipped    deferredStep = "skipped"
	stepDuplicated deferredStep = "duplicated"
)

var deferredSteps = [...]deferredStep{stepCompleted, stepRequeued, stepFailed, stepRetried, stepPostponed, stepSkipped, stepDuplicated}

// advanceCall runs the call of an entry, moves it to another queue, or records its failure.
func (q *callQueue) advanceCall(ctx context.Context, entry storage.KeyVersion) deferredStep {
	g := q.gateway
	attempt := &deferredAttempt{}
	step, err := q.attemptCall(attempt, entry)
	if errors.Is(err, errNeedsTurn) {
		if !q.pacer.acquireTurn(ctx, entry.Key) {
			return stepPostponed
		}
		attempt = &deferredAttempt{mayCompute: true}
		step, err = q.attemptCall(attempt, entry)
		q.pacer.releaseTurn(attempt.runTime)
	}
	isFinal := err != nil && !sql.IsEntryGone(err) && !isTransient(err)
	if !isFinal && sqlerr.HasCode(err, sqlerr.QueryCanceled) {
		// A timeout during an outage says nothing about the call.
		attempt.startCall()
		isFinal = attempt.awaitHomes(txn.NewHomeSet(g.region).With(q.awaited)) == nil && !q.pacer.recordTimeout(entry.Key)
	}
	if isFinal {
		step, err = stepFailed, g.writeInternal(sql.NewFailureReport(entry.Key, sqlerr.Convert(err)))
	}
	switch {
	case sql.IsEntryGone(err):
		return stepDuplicated
	case err != nil:
		return stepRetried
	}
	return step
}

func (q *callQueue) attemptCall(a *deferredAttempt, entry storage.KeyVersion) (deferredStep, error) {
	call := sql.DecodeDeferredCall(entry.Row)
	a.session = newSession(q.gateway, &Settings{StatementTimeout: internalTimeout, Role: call.Role})
	a.checkInterrupt = a.checkRunTime
	a.startCall()
	a.observe(entry.Position)
	if !a.isEntryAvailable(entry.Key) {
		return stepSkipped, nil
	}
	return a.runCall(call, entry.Key, q.awaited)
}

// isEntryAvailable reports whether the entry exists with no transaction pending on it. An attempt that
// a cut has left in doubt stays pending until the heal, and every further one would queue behind it.
func (s *session) isEntryAvailable(key txn.Key) bool {
	g := s.gateway
	request := shard.ReadRequest{Span: txn.Span{Start: key}, Position: g.getFrontier(g.region).GetLastPosition(), Mode: shard.ReadWithoutWaiting}
	page, err := s.sendRead(g.Self, &request)
	return err == nil && page.Status == shard.ReadServed && len(page.Rows) > 0
}

// isTransient reports whether err describes the state of the cluster, and so says nothing about the call.
func isTransient(err error) bool {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	if !isSQL {
		return true
	}
	switch failure.Code {
	case sqlerr.HomeUnavailable, sqlerr.LockNotAvailable, sqlerr.SerializationFailure, sqlerr.StatementCompletionUnknown,
		sqlerr.InsufficientResources, sqlerr.QueryCanceled, sqlerr.AdminShutdown, sqlerr.CannotConnectNow, sqlerr.SnapshotTooOld:
		return !failure.IsRaised
	}
	return false
}

func (a *deferredAttempt) runCall(call *sql.DeferredCall, key txn.Key, awaited txn.Home) (deferredStep, error) {
	t, err := a.newDeferredTransaction(call, key)
	if err != nil {
		return stepFailed, err
	}
	startedAt := time.Now()
	guess, err := a.reconnoiter(t, false)
	if errors.Is(err, errRestart) {
		// The second run of a routine that writes global rows gives the error that refuses it.
		guess, err = a.reconnoiter(t, false)
	}
	if err != nil {
		return stepFailed, err
	}
	if target := a.gateway.selectQueue(guess.recorder.GetAccesses().CollectHomes(), awaited); target != awaited {
		return stepRequeued, a.gateway.writeInternal(sql.NewRequeue(key, target))
	}
	// The transaction gets the whole timeout, as a client's does.
	a.mayCompute, a.runTime = true, time.Since(startedAt)
	a.startCall()
	_, err = a.write(t)
	return stepCompleted, err
}

// newDeferredTransaction returns the transaction that deletes the entry at key and invokes its routine.
func (s *session) newDeferredTransaction(call *sql.DeferredCall, key txn.Key) (*transaction, error) {
	era, err := s.loadCurrentEra()
	if err != nil {
		return nil, err
	}
	if call.TimeZone != "" {
		if s.settings.TimeZone, err = value.LoadTimeZone(call.TimeZone); err != nil {
			return nil, err
		}
	}
	invocation, parameterOIDs, err := call.NewInvocation(era.catalog)
	if err != nil {
		return nil, err
	}
	t, err := s.newInternalTransaction(sql.NewDequeue(key), invocation)
	if err != nil {
		return nil, err
	}
	// The routine is a client's code, and gets no privilege from running in the background.
	statement := t.calls[1].Statement
	statement.Parsed.IsInternal, statement.ParameterOIDs = false, parameterOIDs
	return t, nil
}

// selectQueue returns the home whose queue a call that touches homes belongs in. A cross-border call
// never runs from the region's own queue, so a slow or unreachable home can fill only its own slots.
func (g *Gateway) selectQueue(homes txn.HomeSet, current txn.Home) txn.Home {
	target := current
	for home := range (homes & g.Topology.GetHomes()).Without(g.region).All() {
		if !g.IsHomeCurrent(home) {
			return home
		}
		if target == g.region {
			target = home
		}
	}
	return target
}
