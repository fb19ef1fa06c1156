package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// An advisory lock is one row of home world, which lists its holders. A majority of the regions orders
// the writes to it, so the two sides of a cut cannot both take it.

// LockName identifies an advisory lock.
type LockName struct{ High, Low int64 }

// LockHolder is one session's hold of a lock in one mode.
type LockHolder struct {
	// Session holds never conflict with each other. Ticket is new for each acquisition, so that a
	// release that is sequenced late cannot end the next one.
	Session, Ticket int64
	IsExclusive     bool
	// RenewalID is new for each renewal, and not negative. In the records of earlier releases it is a time of expiry.
	RenewalID int64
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

var lockExpiryRoutine = plpgsql.SystemRoutine{
	Definition: defineSystemRoutine("expire_lock", value.Void, keyParameters...), Effects: homedEffects, Run: expireLock, IsInternal: true,
}

// NewLockSpan returns the span of the rows of all locks.
func NewLockSpan(world txn.Home) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(world, advisoryLockRelation))
}

// BuildKey returns the key of the lock's row.
func (name LockName) BuildKey(world txn.Home) txn.Key {
	return txn.NewKey(world, advisoryLockRelation).AppendInt(name.Low).AppendInt(name.High)
}

func (h LockHolder) appendTo(stored row.Row) row.Row {
	return stored.AppendInt(h.Session).AppendInt(h.Ticket).AppendInt(value.NewBool(h.IsExclusive).GetInt()).AppendInt(h.RenewalID)
}

// DecodeLockHolders decodes the row of a lock.
func DecodeLockHolders(stored row.Row) (holders []LockHolder) {
	for len(stored) > 0 {
		var holder LockHolder
		var isExclusive int64
		stored = decodeIntegers(stored, &holder.Session, &holder.Ticket, &isExclusive, &holder.RenewalID)
		holder.IsExclusive = isExclusive != 0
		holders = append(holders, holder)
	}
	return holders
}

// HasConflict reports whether the row of a lock has a hold that excludes h.
func (h LockHolder) HasConflict(stored row.Row) bool { return h.hasConflictAt(stored, 0) }

func (h LockHolder) hasConflictAt(stored row.Row, now int64) bool {
	return slices.ContainsFunc(DecodeLockHolders(stored), func(other LockHolder) bool {
		return other.RenewalID >= now && other.excludesHolder(h)
	})
}

func (h LockHolder) excludesHolder(other LockHolder) bool {
	return other.Session != h.Session && (other.IsExclusive || h.IsExclusive)
}

// NewLockUpdate returns the query that reports whether action has succeeded for holder.
func NewLockUpdate(name LockName, action LockAction, holder LockHolder) InternalCall {
	// No hold has expired at time 0. Only the records of earlier releases pass another.
	call := newIntegerCall("SELECT domicile.update_lock($1, $2, $3, $4, $5)", name.High, name.Low, int64(action), 0)
	call.Arguments = append(call.Arguments, value.NewBytea(holder.appendTo(nil)))
	return call
}

func updateLock(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key := LockName{arguments[0].GetInt(), arguments[1].GetInt()}.BuildKey(c.GetWorld())
	action, now, holder := LockAction(arguments[2].GetInt()), arguments[3].GetInt(), DecodeLockHolders(arguments[4].GetBytes())[0]
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil || action == AcquireLock && holder.hasConflictAt(stored, now) {
		return value.NewBool(false), err
	}
	var next row.Row
	succeeds := action == AcquireLock
	for _, other := range DecodeLockHolders(stored) {
		if other.Ticket == holder.Ticket {
			succeeds = true
		} else if action != AcquireLock || other.RenewalID >= now {
			next = other.appendTo(next)
		}
	}
	if succeeds && action != ReleaseLock {
		next = holder.appendTo(next)
	}
	return value.NewBool(succeeds), putSystemRow(c, key, next)
}

// NewLockExpiry returns the call that removes holder from the row at key, unless it has been renewed.
func NewLockExpiry(key txn.Key, holder LockHolder) InternalCall {
	return InternalCall{Text: "CALL domicile.expire_lock($1, $2)", Arguments: []value.Value{value.NewBytea(key), value.NewBytea(holder.appendTo(nil))}}
}

func expireLock(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key, expired := txn.Key(slices.Clone(arguments[0].GetBytes())), DecodeLockHolders(arguments[1].GetBytes())[0]
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return value.Null, err
	}
	var next row.Row
	for _, holder := range DecodeLockHolders(stored) {
		if holder != expired {
			next = holder.appendTo(next)
		}
	}
	return value.Null, putSystemRow(c, key, next)
}
