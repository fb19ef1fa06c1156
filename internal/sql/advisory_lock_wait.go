package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A session that waits while it holds locks records what it waits for. That row has the form of a lock with one holder, whose
// Session and Ticket are the name of the awaited lock, so it is released and expires like a hold. From cluster version 5 on, it
// may instead have a holder for each session that it waits for directly, with a Session of 0 and that session as its Ticket.

var lockWaitRoutine = defineInternalRoutine("record_lock_wait", value.Bool, homedEffects, recordLockWait, "session", "data")

func getWaitName(session int64) LockName { return LockName{Low: session} }

// NewLockWait returns the query that records or renews the wait of waiter for name. If that wait would close a cycle, the
// query removes it and returns false.
func NewLockWait(name LockName, waiter LockHolder) InternalCall {
	return newWaitCall(waiter.Session, LockHolder{name.High, name.Low, waiter.IsExclusive, waiter.RenewalID}.appendTo(nil))
}

// NewSessionWait is NewLockWait for a wait for the sessions in blockers. It needs cluster version 5. Without blockers it removes the wait.
func NewSessionWait(blockers []int64, waiter LockHolder) InternalCall {
	var waits row.Row
	for _, blocker := range blockers {
		waits = LockHolder{Ticket: blocker, RenewalID: waiter.RenewalID}.appendTo(waits)
	}
	return newWaitCall(waiter.Session, waits)
}

func newWaitCall(session int64, waits row.Row) InternalCall {
	return InternalCall{"SELECT domicile.record_lock_wait($1, $2)", []value.Value{value.NewInt(session), value.NewBytea(waits)}}
}

// NewLockWaitRemoval returns the query that undoes NewLockWait.
func NewLockWaitRemoval(name LockName, session int64) InternalCall {
	return NewLockUpdate(getWaitName(session), ReleaseLock, LockHolder{Ticket: name.Low})
}

func recordLockWait(c *eval.Context, arguments []value.Value) (value.Value, error) {
	session := arguments[0].GetInt()
	key := getWaitName(session).BuildKey(c.GetWorld())
	if len(arguments[1].GetBytes()) == 0 {
		return value.NewBool(true), putSystemRow(c, key, nil)
	} else if err := putSystemRow(c, key, slices.Clone(arguments[1].GetBytes())); err != nil {
		return value.Null, err
	}
	isReached := map[int64]bool{}
	for queue := []int64{session}; len(queue) > 0; queue = queue[1:] {
		blockers, err := listBlockingSessions(c, queue[0])
		if err != nil {
			return value.Null, err
		}
		for _, blocker := range blockers {
			if blocker == session {
				return value.NewBool(false), putSystemRow(c, key, nil)
			} else if !isReached[blocker] {
				queue, isReached[blocker] = append(queue, blocker), true
			}
		}
	}
	return value.NewBool(true), nil
}

// listBlockingSessions returns the sessions whose holds exclude the recorded wait of session.
func listBlockingSessions(c *eval.Context, session int64) (blockers []int64, err error) {
	stored, err := c.Store.Get(getWaitName(session).BuildKey(c.GetWorld()), 0)
	if stored == nil {
		return nil, err
	}
	waits := DecodeLockHolders(stored)
	wait := waits[0]
	if wait.Session == 0 && c.ClusterVersion >= 5 {
		for _, wait := range waits {
			blockers = append(blockers, wait.Ticket)
		}
		return blockers, nil
	}
	stored, err = c.Store.Get(LockName{wait.Session, wait.Ticket}.BuildKey(c.GetWorld()), 0)
	for _, holder := range DecodeLockHolders(stored) {
		if holder.excludesHolder(LockHolder{Session: session, IsExclusive: wait.IsExclusive}) {
			blockers = append(blockers, holder.Session)
		}
	}
	return blockers, err
}
