package gateway

import (
	"context"
	"errors"
	"maps"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/rowlock"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// lockLeaderTimeout bounds the wait for a silent leader whose log still commits.
const lockLeaderTimeout = 5 * time.Second

// heldRowLocks is the row locks of a session's transaction block.
type heldRowLocks struct {
	owner *rowlock.Owner
	locks []txn.RowLock
	// savepointCounts is parallel to locks. It has the number of savepoints that enclose the statement that took each.
	savepointCounts []int
	// running is set while runLockingCall runs its call.
	running *lockCollector
}

// lockCollector implements eval.LockObserver for one run of a call.
type lockCollector struct {
	home        txn.Home
	transaction *interactiveTransaction
	// locks starts with those of earlier calls. strengths has the highest of each row.
	locks     []txn.RowLock
	strengths map[txn.RowHash]txn.LockStrength
	isSkipped map[txn.RowHash]bool
	// granted has the locks of the last granted request, which may be that of an earlier run of the call.
	granted []txn.RowLock
	// hasWaited is set if a request during the run has waited.
	hasWaited bool
}

func newLockCollector(home txn.Home, held []txn.RowLock) *lockCollector {
	c := &lockCollector{home: home, locks: held, strengths: make(map[txn.RowHash]txn.LockStrength, len(held)), isSkipped: map[txn.RowHash]bool{}}
	for _, lock := range held {
		c.strengths[lock.Row] = lock.Strength
	}
	return c
}

func (c *lockCollector) ObserveLock(key txn.Key, clause txn.LockClause) {
	if hash := key.ComputeRowHash(); key.GetHome() == c.home && c.strengths[hash] < clause.Strength && len(c.locks) < rowlock.MaxLockCount {
		c.locks, c.strengths[hash] = append(c.locks, txn.RowLock{Row: hash, Relation: key.GetRelation(), LockClause: clause}), clause.Strength
	}
}

func (c *lockCollector) ObserveSkip(row txn.RowHash) { c.isSkipped[row] = true }

// runLockingCall runs bound as the next call of t, and then acquires the locks that it has selected. It runs bound again
// if it must skip a row, if a previous holder has committed above the snapshot, or if a value may have been erased during a wait.
func (s *session) runLockingCall(t *interactiveTransaction, bound *sql.Call) (_ *sql.Result, callError error) {
	held, earlierCallCount := &s.rowLocks, len(s.listFunctionCalls())
	defer func() {
		if bound.RowLocks.Observer = nil; callError != nil && held.owner != nil {
			held.owner.SetLocks(held.locks, nil)
		}
	}()
	granted := held.locks
	for isRepeated := false; ; isRepeated = true {
		collector, restoreAttempt := newLockCollector(s.gateway.region, held.locks), t.sql.SaveAttempt()
		bound.RowLocks.Observer, held.running, collector.granted, collector.transaction = collector, collector, granted, t
		result, failure := t.sql.Run(t.getCatalog(t.source.era), t.recorder, bound, sql.Reconnaissance)
		held.running = nil
		isComplete := !errors.Is(failure, errBusyRows)
		if isComplete && (!isRepeated && len(collector.locks) == len(held.locks) || failure != nil && eval.FindRecoverableError(failure) == nil) {
			return result, failure
		}
		answer, err := s.acquireRowLocks(collector.locks)
		if err != nil {
			return nil, err
		}
		if granted = held.locks; answer.Status == rowlock.Granted {
			granted = slices.Clone(collector.locks) // the next run overwrites its elements
		}
		position, err := s.selectLockedPosition(t, answer)
		if err != nil {
			return nil, err
		}
		if (answer.HasWaited || collector.hasWaited) && bound.Prepared.UsesPersonal {
			t.source.expireValues()
		} else if isComplete && answer.Status != rowlock.Skipped && position == t.source.snapshot.position {
			held.keepLocks(collector.locks, t.sql.CountSavepoints())
			bound.RowLocks.SkippedRows = slices.Sorted(maps.Keys(collector.isSkipped))
			return result, failure
		}
		skipped := append(bound.RowLocks.SkippedRows, answer.BusyRows...)
		slices.Sort(skipped)
		bound.RowLocks.SkippedRows = slices.Compact(skipped)
		if s.rewindFunctions(earlierCallCount); position == t.source.snapshot.position && !mayWrite(bound.Prepared) {
			restoreAttempt()
		} else if !t.canRepeatCalls() {
			return nil, newConflictError()
		} else if err := s.repeatCallsAt(t, position); err != nil {
			return nil, err
		}
	}
}

// errBusyRows ends a run that has selected a row which it must skip, or read again on a later snapshot. SQL cannot catch it.
var errBusyRows = errors.New("the statement must run again without the rows that other transactions have locked")

// acquireSelectedRowLocks precedes the acquisition of an advisory lock, so that a statement takes both kinds in its own order.
func (s *session) acquireSelectedRowLocks() error {
	c := s.rowLocks.running
	if c == nil || len(c.locks) <= len(c.granted) && slices.Equal(c.locks, c.granted[:len(c.locks)]) {
		return nil
	}
	answer, err := s.acquireRowLocks(c.locks)
	if c.granted, c.hasWaited = c.locks, c.hasWaited || answer.HasWaited; answer.Status == rowlock.Skipped {
		return errBusyRows
	} else if err != nil {
		return err
	}
	// The key of the advisory lock may come from a row that its previous holder has changed.
	position, err := s.selectLockedPosition(c.transaction, answer)
	if err == nil && position != c.transaction.source.snapshot.position {
		return errBusyRows
	}
	return err
}

// selectLockedPosition returns the position at which t reads the rows of answer.
func (s *session) selectLockedPosition(t *interactiveTransaction, answer rowlock.Result) (txn.Position, error) {
	if t.readMode == ReadStale || !t.canRepeatCalls() {
		return t.source.snapshot.position, nil
	}
	return s.selectLaterPosition(t, answer.LastCommit)
}

// selectLaterPosition returns position if that is above the snapshot of t and has its catalog, and otherwise the position of that snapshot.
func (s *session) selectLaterPosition(t *interactiveTransaction, position txn.Position) (txn.Position, error) {
	current := t.source.snapshot.position
	if !current.Less(position) {
		return current, nil
	}
	era, err := s.loadEra(position.Era)
	if err != nil || era.getCatalogPosition() != t.source.era.getCatalogPosition() {
		return current, err
	}
	return position, nil
}

// acquireRowLocks returns a result that is Granted or Skipped. It returns 55R01 if the leader stays silent.
func (s *session) acquireRowLocks(locks []txn.RowLock) (rowlock.Result, error) {
	g, startedAt := s.gateway, s.gateway.Now()
	if s.rowLocks.owner == nil {
		s.rowLocks.owner = g.RowLocks.NewOwner(g.newReferenceOwner())
	}
	if s.rowLocks.owner.SetLocks(locks, s.wake); len(locks) == 0 {
		return rowlock.Result{Status: rowlock.Granted}, nil
	}
	ctx, endWait := context.WithCancelCause(context.Background())
	defer endWait(nil)
	if s.effects != nil && s.effects.locks.HasHolds() && s.detectsMixedDeadlocks() {
		owner, advisoryLocks := s.rowLocks.owner, s.effects.locks
		owner.RequestBlockers()
		go func() {
			endWait(advisoryLocks.WatchRowWait(ctx, func() []txn.ID {
				result, _ := owner.GetResult()
				return result.Blockers
			}))
		}()
	}
	for answeredAt := startedAt; ; {
		if err := s.checkDeadline(); err != nil {
			return rowlock.Result{}, err
		}
		result, isLeaderSilent := s.rowLocks.owner.GetResult()
		if !isLeaderSilent {
			answeredAt = g.Now()
		}
		switch {
		case result.Status == rowlock.Refused:
			return result, sqlerr.New(sqlerr.LockNotAvailable, "could not obtain lock on row")
		case result.Status == rowlock.Deadlocked:
			return result, sqlerr.New(sqlerr.DeadlockDetected, "deadlock detected")
		case result.Status == rowlock.Overloaded:
			return result, sqlerr.New(sqlerr.InsufficientResources, "%d transactions already wait for the lock on this row", rowlock.MaxWaiterCount).
				WithHint("Retry with backoff.")
		case result.Status != rowlock.Waiting:
			return result, nil
		case isLeaderSilent && (g.checkReachable(g.region) != nil || g.measureSince(answeredAt) >= lockLeaderTimeout):
			return result, g.newUnavailableError(g.region)
		case ctx.Err() != nil:
			return result, context.Cause(ctx)
		case g.hasStopped():
			return result, newShutdownError()
		}
		if err := s.functions.checkLockTimeout(startedAt); err != nil {
			return result, err
		}
		s.parkUntil(s.getWaitDeadline(5 * pollInterval))
	}
}

// detectsMixedDeadlocks reports whether the open transaction records its waits for a search of cycles through both row locks and
// advisory locks.
func (s *session) detectsMixedDeadlocks() bool {
	t := s.interactive
	return t != nil && t.source != nil && t.source.era.catalog.ClusterVersion >= 5
}

// keepLocks takes h.locks followed by those that a call has acquired.
func (h *heldRowLocks) keepLocks(locks []txn.RowLock, savepointCount int) {
	for index := len(h.locks); index < len(locks); index++ {
		// If a new leader has given the row to another transaction, later calls wait for it.
		locks[index].Policy, h.savepointCounts = txn.LockWait, append(h.savepointCounts, savepointCount)
	}
	h.locks = locks
}

// noteSavepointChange follows SAVEPOINT, RELEASE and ROLLBACK TO, which have left count savepoints.
func (h *heldRowLocks) noteSavepointChange(count int, isRollback bool) {
	if isRollback && h.owner != nil {
		keptCount, _ := slices.BinarySearch(h.savepointCounts, count)
		h.locks, h.savepointCounts = h.locks[:keptCount], h.savepointCounts[:keptCount]
		h.owner.SetLocks(h.locks, nil)
	}
	for index := len(h.savepointCounts) - 1; index >= 0 && h.savepointCounts[index] > count; index-- {
		h.savepointCounts[index] = count
	}
}

// releaseLocks follows the end of the block. token covers its commit.
func (h *heldRowLocks) releaseLocks(token txn.Position) {
	if h.owner != nil {
		h.owner.Release(token)
		*h = heldRowLocks{}
	}
}
