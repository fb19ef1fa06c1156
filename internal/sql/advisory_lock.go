package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// An advisory lock is one row of home world, which lists its holders. A majority of the regions orders
// the writes to it, so the two sides of a cut cannot both take it.

// LockName is the key of an advisory lock. The forms with one and with two integers never conflict.
type LockName struct{ ArgumentCount, Key int64 }

// LockHolder is one session's hold of a lock in one mode.
type LockHolder struct {
	// Session holds never conflict with each other. Ticket is new for each acquisition, so that a
	// release that is sequenced late cannot end the next one.
	Session, Ticket int64
	IsExclusive     bool
	Expiry          txn.Time
}

// LockAction is what a call of NewLockUpdate does.
type LockAction int64

// Acquisition fails on a conflict, and renewal if another session has found the hold expired.
const (
	AcquireLock LockAction = iota
	RenewLock
	ReleaseLock
)

var advisoryLockRoutine = defineInternalRoutine("update_lock", value.Bool, homedEffects, updateLock, "argument_count", "key", "action", "now", "data")

// BuildKey returns the key of the lock's row.
func (name LockName) BuildKey(world txn.Home) txn.Key {
	return txn.NewKey(world, advisoryLockRelation).AppendInt(name.Key).AppendInt(name.ArgumentCount)
}

func (h LockHolder) appendTo(stored row.Row) row.Row {
	return stored.AppendInt(h.Session).AppendInt(h.Ticket).AppendInt(value.NewBool(h.IsExclusive).GetInt()).AppendInt(int64(h.Expiry))
}

func decodeHolders(stored row.Row) (holders []LockHolder) {
	for len(stored) > 0 {
		var holder LockHolder
		var isExclusive int64
		stored = decodeIntegers(stored, &holder.Session, &holder.Ticket, &isExclusive, (*int64)(&holder.Expiry))
		holder.IsExclusive = isExclusive != 0
		holders = append(holders, holder)
	}
	return holders
}

// HasConflict reports whether the row of a lock has a hold that excludes h at now.
func (h LockHolder) HasConflict(stored row.Row, now txn.Time) bool {
	return slices.ContainsFunc(decodeHolders(stored), func(other LockHolder) bool {
		return other.Expiry >= now && other.Session != h.Session && (other.IsExclusive || h.IsExclusive)
	})
}

// NewLockUpdate returns the query that reports whether action has succeeded for holder.
func NewLockUpdate(name LockName, action LockAction, holder LockHolder, now txn.Time) InternalCall {
	call := newIntegerCall("SELECT domicile.update_lock($1, $2, $3, $4, $5)", name.ArgumentCount, name.Key, int64(action), int64(now))
	call.Arguments = append(call.Arguments, value.NewBytea(holder.appendTo(nil)))
	return call
}

func updateLock(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key := LockName{arguments[0].GetInt(), arguments[1].GetInt()}.BuildKey(c.GetWorld())
	action, now, holder := LockAction(arguments[2].GetInt()), txn.Time(arguments[3].GetInt()), decodeHolders(arguments[4].GetBytes())[0]
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil || action == AcquireLock && holder.HasConflict(stored, now) {
		return value.NewBool(false), err
	}
	var next row.Row
	succeeds := action == AcquireLock
	for _, other := range decodeHolders(stored) {
		if other.Ticket == holder.Ticket {
			succeeds = true
		} else if action != AcquireLock || other.Expiry >= now {
			next = other.appendTo(next)
		}
	}
	if succeeds && action != ReleaseLock {
		next = holder.appendTo(next)
	}
	return value.NewBool(succeeds), putSystemRow(c, key, next)
}
