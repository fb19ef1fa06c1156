package deferred

import (
	"context"
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// callStep is what one attempt did with a queue entry. It is the label of Config.Steps.
type callStep string

const (
	stepCompleted callStep = "completed"
	stepRequeued  callStep = "requeued"
	stepFailed    callStep = "failed"
	// stepRetried means a transient error, after which the entry may or may not be in its queue.
	stepRetried callStep = "retried"
	// stepPostponed means that the call is expensive, and that enough others are waiting, or ErrUnpublished.
	stepPostponed callStep = "postponed"
	// stepSkipped means that another transaction had taken the entry, or was pending on it, and
	// stepDuplicated that this became known only after a record was sequenced.
	stepSkipped    callStep = "skipped"
	stepDuplicated callStep = "duplicated"
)

var callSteps = [...]callStep{stepCompleted, stepRequeued, stepFailed, stepRetried, stepPostponed, stepSkipped, stepDuplicated}

var errMemoryInUse = errors.New("other sessions hold the memory that the deferred call needs")

// ErrUnpublished is an error of Session.PrepareTransaction.
var ErrUnpublished = errors.New("the schema change of the transaction that deferred the call is not published yet")

// advanceCall runs the call of an entry, moves it to another queue, or records its failure.
func (q *callQueue) advanceCall(ctx context.Context, entry Entry) callStep {
	attempt := &callAttempt{}
	step, err := q.attemptCall(attempt, entry)
	if errors.Is(err, errNeedsTurn) {
		if !q.pacer.acquireTurn(ctx, entry.Key) {
			return stepPostponed
		}
		attempt = &callAttempt{mayCompute: true, hasTurn: true}
		step, err = q.attemptCall(attempt, entry)
		q.pacer.releaseTurn(attempt, 0)
	}
	if errors.Is(err, ErrUnpublished) {
		return stepPostponed
	}
	isFinal := err != nil && !sql.IsEntryGone(err) && !isTransient(err)
	hasTimedOut := !isFinal && sqlerr.HasCode(err, sqlerr.QueryCanceled)
	hasWaited := hasTimedOut && attempt.busyTime+attempt.session.GetFunctionTime() < time.Since(attempt.startedAt)/2
	if hasTimedOut && !hasWaited {
		// A timeout during an outage says nothing about the call.
		attempt.session.RestartTimeout()
		isFinal = attempt.session.AwaitHomes(txn.NewHomeSet(q.config.Region).With(q.awaited)) == nil &&
			!q.pacer.recordTimeout(entry.Key, attempt.session.GetRequestedSleepTime())
	}
	if isFinal {
		step, err = stepFailed, q.config.Gateway.WriteInternal(sql.NewFailureReport(entry.Key, sqlerr.Convert(err)))
	}
	switch {
	case sql.IsEntryGone(err):
		return stepDuplicated
	case hasWaited || sqlerr.HasCode(err, sqlerr.LockNotAvailable) || sqlerr.HasCode(err, sqlerr.HomeUnavailable):
		q.pacer.recordBlocked(entry.Key)
		return stepRetried
	case err != nil:
		return stepRetried
	}
	return step
}

func (q *callQueue) attemptCall(a *callAttempt, entry Entry) (callStep, error) {
	call := sql.DecodeDeferredCall(entry.Row)
	a.session, a.startedAt = q.config.Gateway.OpenSession(call, entry.Position, q.pacer.getTimeout(entry.Key), a.checkRunTime), time.Now()
	if !a.session.IsEntryAvailable(entry.Key) {
		return stepSkipped, nil
	}
	a.session.JoinMemoryBudget()
	step, err := q.runCall(a, call, entry.Key)
	a.session.ReleaseLocks()
	if a.session.ReleaseMemory(err) {
		return step, errMemoryInUse
	}
	return step, err
}

// isTransient reports whether err describes the state of the cluster, and so says nothing about the call.
func isTransient(err error) bool {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	if !isSQL || catalog.IsStagedError(err) {
		return true
	}
	switch failure.Code {
	case sqlerr.HomeUnavailable, sqlerr.LockNotAvailable, sqlerr.SerializationFailure, sqlerr.StatementCompletionUnknown, sqlerr.DeadlockDetected,
		sqlerr.InsufficientResources, sqlerr.QueryCanceled, sqlerr.AdminShutdown, sqlerr.CannotConnectNow, sqlerr.SnapshotTooOld:
		return !failure.IsRaised
	}
	return false
}

func (q *callQueue) runCall(a *callAttempt, call *sql.DeferredCall, key txn.Key) (callStep, error) {
	err := a.session.PrepareTransaction(call, key)
	if err != nil {
		return stepFailed, err
	}
	startedAt := time.Now()
	homes, err := a.session.FindHomes()
	if err != nil {
		return stepFailed, err
	}
	if target := q.selectQueue(homes); target != q.awaited {
		return stepRequeued, q.config.Gateway.WriteInternal(sql.NewRequeue(key, target))
	}
	// The commit may wait for another region or for a lock, which must delay no other call.
	q.pacer.releaseTurn(a, time.Since(startedAt))
	// The transaction gets the whole timeout, as a client's does.
	a.mayCompute = true
	a.session.RestartTimeout()
	return stepCompleted, a.session.CommitTransaction()
}

// selectQueue returns the home whose queue a call that touches homes belongs in. A cross-border call
// never runs from the region's own queue, so a slow or unreachable home can fill only its own slots.
func (q *callQueue) selectQueue(homes txn.HomeSet) txn.Home {
	target := q.awaited
	for home := range (homes & q.config.Homes).Without(q.config.Region).All() {
		if !q.config.Gateway.IsHomeCurrent(home) {
			return home
		}
		if target == q.config.Region {
			target = home
		}
	}
	return target
}
