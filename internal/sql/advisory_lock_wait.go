package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A session that waits while it holds locks records what it waits for. That row has the form of a lock with one holder, whose
// Session and Ticket are the name of the awaited lock, so it is released and expires like a hold.

var lockWaitRoutine = defineInternalRoutine("record_lock_wait", value.Bool, homedEffects, recordLockWait, "session", "data")

func getWaitName(session int64) LockName { return LockName{Low: session} }

// NewLockWait returns the query that records or renews the wait of waiter for name. If that wait would close a cycle, the
// query removes it and returns false.
func NewLockWait(name LockName, waiter LockHolder) InternalCall {
	wait := LockHolder{name.High, name.Low, waiter.IsExclusive, waiter.RenewalID}
	return InternalCall{"SELECT domicile.record_lock_wait($1, $2)", []value.Value{value.NewInt(waiter.Session), value.NewBytea(wait.appendTo(nil))}}
}

// NewLockWaitRemoval returns the query that undoes NewLockWait.
func NewLockWaitRemoval(name LockName, session int64) InternalCall {
	return NewLockUpdate(getWaitName(session), ReleaseLock, LockHolder{Ticket: name.Low})
}

func recordLockWait(c *eval.Context, arguments []value.Value) (value.Value, error) {
	session := arguments[0].GetInt()
	key := getWaitName(session).BuildKey(c.GetWorld())
	if err := putSystemRow(c, key, slices.Clone(arguments[1].GetBytes())); err != nil {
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
	wait := DecodeLockHolders(stored)[0]
	stored, err = c.Store.Get(LockName{wait.Session, wait.Ticket}.BuildKey(c.GetWorld()), 0)
	for _, holder := range DecodeLockHolders(stored) {
		if holder.excludesHolder(LockHolder{Session: session, IsExclusive: wait.IsExclusive}) {
			blockers = append(blockers, holder.Session)
		}
	}
	return blockers, err
}
