package sql

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A global record cannot read the locks, and may reach its log after its session's holds have expired. So a hold expires only
// once home Global has a fence for its ticket, and each global record of a holder ends with a check for those.

// lockFenceLifetime far exceeds the time for which the global log accepts a record.
const lockFenceLifetime = time.Hour

var (
	lockFenceRoutine      = defineInternalRoutine("fence_lock", value.Void, globalEffects, fenceLock, "ticket", "now")
	lockFenceCheckRoutine = defineInternalRoutine("check_lock_fences", value.Void, plan.Effects{}, checkLockFences, "data")
)

// BuildLockFenceKey returns the key of the fence of the hold with ticket.
func BuildLockFenceKey(ticket int64) txn.Key {
	return txn.NewKey(txn.Global, advisoryLockRelation).AppendInt(ticket)
}

// NewLockFence returns the global call that fences the hold with ticket.
func NewLockFence(ticket int64, now txn.Time) InternalCall {
	return newIntegerCall("CALL domicile.fence_lock($1, $2)", ticket, int64(now))
}

func fenceLock(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key, now := BuildLockFenceKey(arguments[0].GetInt()), txn.Time(arguments[1].GetInt())
	if err := sweepGlobalRows(c, key, now); err != nil {
		return value.Null, err
	}
	return value.Null, putSystemRow(c, key, row.Row{}.AppendInt(int64(now.Add(lockFenceLifetime))))
}

// NewLockFenceCheck returns the call that fails with 55R01 if a hold with one of tickets is fenced.
func NewLockFenceCheck(tickets []int64) InternalCall {
	keys := make([]txn.Key, len(tickets))
	for i, ticket := range tickets {
		keys[i] = BuildLockFenceKey(ticket)
	}
	return InternalCall{"CALL domicile.check_lock_fences($1)", []value.Value{encodeKeyList(keys)}}
}

func checkLockFences(c *eval.Context, arguments []value.Value) (value.Value, error) {
	r := codec.NewReader(arguments[0].GetBytes())
	for _, key := range codec.GetList(&r, txn.DecodeKey) {
		if fence, err := c.Store.Get(key, 0); err != nil {
			return value.Null, err
		} else if fence != nil {
			return value.Null, sqlerr.New(sqlerr.HomeUnavailable, "an advisory lock of this session expired before the transaction reached the global log")
		}
	}
	return value.Null, nil
}
