package rowlock

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
)

func newUpdateRequest(serial, sequence uint64, rows ...txn.RowHash) request {
	q := request{owner: txn.ID{Serial: serial}, sequence: sequence}
	for _, row := range rows {
		q.locks = append(q.locks, txn.RowLock{Row: row, LockClause: txn.LockClause{Strength: txn.LockForUpdate}})
	}
	return q
}

func (t *table) getResult(serial uint64) Result { return t.owners[txn.ID{Serial: serial}].result }

func TestWaitersAreServedInOrderWithTheLastCommit(t *testing.T) {
	locks, now := newTable(), time.Now()
	for serial := range uint64(3) {
		locks.handleRequest(now, newUpdateRequest(serial, 1, 7))
	}
	release := request{sequence: 2, commit: txn.Position{Time: 9}}
	locks.handleRequest(now, release)
	locks.handleRequest(now, newUpdateRequest(0, 1, 7))
	require.Equal(t, Result{Status: Granted, HasWaited: true, LastCommit: release.commit}, locks.getResult(1))
	require.Len(t, locks.relations[0][7].waiters, 1, "the delayed request is ignored")

	locks.handleRequest(now.Add(leaseDuration-repeatInterval), newUpdateRequest(2, 1, 7))
	require.Equal(t, Waiting, locks.getResult(2).Status)
	locks.handleRequest(now.Add(leaseDuration), newUpdateRequest(2, 1, 7))
	require.Equal(t, Granted, locks.getResult(2).Status)
}

func TestRandomRequestsExcludeEachOtherAndFinish(t *testing.T) {
	statusCounts := map[Status]int{}
	for seed := range uint64(200) {
		random, locks, now := rand.New(rand.NewPCG(seed, 0)), newTable(), time.Now()
		for sequence := range uint64(100) {
			q := newUpdateRequest(random.Uint64N(6), sequence+1)
			if o := locks.owners[q.owner]; o != nil {
				q.locks = slices.Clone(o.locks[:random.IntN(len(o.locks)+1)])
			}
			for range random.IntN(3) {
				clause := txn.LockClause{Strength: txn.LockStrength(1 + random.IntN(4)), Policy: txn.LockWaitPolicy(max(random.IntN(8)-5, 0))}
				q.locks = append(q.locks, txn.RowLock{Row: txn.RowHash(random.IntN(4)), LockClause: clause})
			}
			decoded, err := decodeRequest(q.encode())
			require.NoError(t, err)
			locks.handleRequest(now, decoded)
			statusCounts[locks.owners[q.owner].result.Status]++
			requireExclusion(t, locks)
		}
		// Without an undetected deadlock, each pass ends an owner.
		for range locks.expiryOrder {
			for _, o := range locks.expiryOrder {
				if o.result.Status != Waiting {
					locks.handleRequest(now, request{owner: o.owner, sequence: o.sequence + 1})
				}
			}
		}
		require.Empty(t, locks.relations, "seed %d", seed)
		require.Zero(t, locks.rowCount)
	}
	require.Len(t, statusCounts, int(Deadlocked)+1)
}

func requireExclusion(t *testing.T, locks *table) {
	var granted []txn.RowLock
	for _, o := range locks.expiryOrder {
		if o.result.Status != Granted {
			continue
		}
		for _, lock := range o.locks {
			require.False(t, slices.ContainsFunc(granted, func(other txn.RowLock) bool {
				return other.Row == lock.Row && other.Strength.ConflictsWith(lock.Strength)
			}))
		}
		granted = append(granted, o.locks...)
	}
}

// Each owner holds a row for which another waits, so every request needs a search for a deadlock.
func TestWorkOfARequestIsLinearInTheQueue(t *testing.T) {
	for _, ownerCount := range []uint64{100, 1000} {
		locks, now := newTable(), time.Now()
		for serial := range ownerCount {
			ownRow := txn.RowHash(1 + serial)
			locks.handleRequest(now, newUpdateRequest(serial, 1, ownRow))
			locks.handleRequest(now, newUpdateRequest(ownerCount+serial, 1, ownRow))
			locks.examinedClaimCount = 0
			locks.handleRequest(now, newUpdateRequest(serial, 2, ownRow, 0))
			require.LessOrEqual(t, locks.examinedClaimCount, int(serial)+4)
		}
		locks.examinedClaimCount = 0
		locks.handleRequest(now, request{sequence: 3})
		require.Equal(t, Granted, locks.getResult(1).Status)
		require.LessOrEqual(t, locks.examinedClaimCount, 10)
		locks.handleRequest(now, newUpdateRequest(1, 3, 2, 0, txn.RowHash(ownerCount)))
		require.Equal(t, Deadlocked, locks.getResult(1).Status)
	}
}

func TestFullQueueRefusesWaitersFromClusterVersion5(t *testing.T) {
	for version, expected := range map[clusterversion.Version]Status{4: Waiting, 5: Overloaded} {
		restore := clusterversion.OverrideActive(version)
		locks, now := newTable(), time.Now()
		for serial := range uint64(MaxWaiterCount + 2) {
			locks.handleRequest(now, newUpdateRequest(serial, 1, 7))
		}
		restore()
		require.Equal(t, Waiting, locks.getResult(MaxWaiterCount).Status)
		require.Equal(t, expected, locks.getResult(MaxWaiterCount+1).Status)
	}
}

func TestSkippedRequestWaitsForNoLaterLock(t *testing.T) {
	for _, policy := range []txn.LockWaitPolicy{txn.LockWait, txn.LockNoWait} {
		locks, now := newTable(), time.Now()
		locks.handleRequest(now, newUpdateRequest(0, 1, 1, 2))
		q := newUpdateRequest(1, 1, 1, 2)
		q.locks[0].Policy, q.locks[1].Policy = txn.LockSkip, policy
		locks.handleRequest(now, q)
		require.Equal(t, Skipped, locks.getResult(1).Status)
	}
}

func TestRepeatedStatementWaitsWithoutItsLaterLocks(t *testing.T) {
	locks, now := newTable(), time.Now()
	locks.handleRequest(now, newUpdateRequest(0, 1, 9, 2))
	locks.handleRequest(now, newUpdateRequest(1, 1, 1, 2))
	locks.handleRequest(now, newUpdateRequest(2, 1, 9))
	repeated := newUpdateRequest(0, 2, 9, 1, 2)
	repeated.heldCount = 1
	locks.handleRequest(now, repeated)
	require.Equal(t, []Status{Waiting, Granted, Waiting}, []Status{locks.getResult(0).Status, locks.getResult(1).Status, locks.getResult(2).Status})
	locks.handleRequest(now, request{owner: txn.ID{Serial: 1}, sequence: 2})
	require.Equal(t, Granted, locks.getResult(0).Status)
}

func TestSharedLockPassesAWaiter(t *testing.T) {
	for _, policy := range []txn.LockWaitPolicy{txn.LockWait, txn.LockNoWait, txn.LockSkip} {
		locks, now := newTable(), time.Now()
		for serial, clause := range []txn.LockClause{{Strength: txn.LockForShare}, {Strength: txn.LockForUpdate}, {Strength: txn.LockForShare, Policy: policy}} {
			q := newUpdateRequest(uint64(serial), 1, 7)
			q.locks[0].LockClause = clause
			locks.handleRequest(now, q)
		}
		require.Equal(t, []Status{Waiting, Granted}, []Status{locks.getResult(1).Status, locks.getResult(2).Status})
	}
}

func TestOnlyARequestThatAsksGetsItsFinalBlockers(t *testing.T) {
	locks, now := newTable(), time.Now()
	locks.handleRequest(now, newUpdateRequest(1, 1, 1))
	locks.handleRequest(now, newUpdateRequest(2, 1, 2, 1))
	for _, expected := range [][]txn.ID{nil, {{Serial: 1}}} {
		q := newUpdateRequest(3, 1, 2)
		q.needsBlockers = expected != nil
		decoded, err := decodeRequest(q.encode())
		require.NoError(t, err)
		locks.handleRequest(now, decoded)
		p, err := decodeReply(locks.replies[len(locks.replies)-1].encode())
		require.NoError(t, err)
		require.Equal(t, expected, p.Blockers)
	}
}
