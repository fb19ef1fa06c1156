package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

var lockStrengths = map[pg_query.LockClauseStrength]txn.LockStrength{
	pg_query.LockClauseStrength_LCS_FORKEYSHARE: txn.LockForKeyShare, pg_query.LockClauseStrength_LCS_FORSHARE: txn.LockForShare,
	pg_query.LockClauseStrength_LCS_FORNOKEYUPDATE: txn.LockForNoKeyUpdate, pg_query.LockClauseStrength_LCS_FORUPDATE: txn.LockForUpdate,
}

var lockWaitPolicies = map[pg_query.LockWaitPolicy]txn.LockWaitPolicy{
	pg_query.LockWaitPolicy_LockWaitSkip: txn.LockSkip, pg_query.LockWaitPolicy_LockWaitError: txn.LockNoWait,
}

// addLockClause applies clause to keys, which are among q.lockedKeys.
func (q *query) addLockClause(keys []*relation, clause *pg_query.LockingClause) {
	if q.lockClauses == nil {
		q.lockClauses = map[*relation]txn.LockClause{}
	}
	for _, key := range keys {
		earlier := q.lockClauses[key]
		q.lockClauses[key] = txn.LockClause{Strength: max(earlier.Strength, lockStrengths[clause.Strength]), Policy: max(earlier.Policy, lockWaitPolicies[clause.WaitPolicy])}
	}
}

// buildSkipFilter omits the rows of input, the input of q, that SKIP LOCKED skips. Those are known in advance, so it precedes the sort.
func buildSkipFilter(q *query, input *operator) *operator {
	registers := listUsedRegisters(slices.DeleteFunc(slices.Clone(q.lockedKeys), func(key *relation) bool { return q.lockClauses[key].Policy != txn.LockSkip })...)
	if len(registers) == 0 {
		return input
	}
	return buildRowStep("", input, func(c *eval.Context) (bool, error) {
		return !slices.ContainsFunc(registers, func(register int) bool {
			return !c.Row[register].IsNull() && c.RowLocks.TrySkipRow(c.Row[register].GetBytes())
		}), nil
	})
}

// buildLockReport reports the locked rows of input, the result of q before its LIMIT, to the eval.LockObserver.
func buildLockReport(q *query, input *operator) *operator {
	for _, key := range q.lockedKeys {
		register, clause := key.columns[0].register, q.lockClauses[key]
		input = buildRowStep("", input, func(c *eval.Context) (bool, error) {
			if c.RowLocks.Observer != nil && !c.Row[register].IsNull() {
				c.RowLocks.Observer.ObserveLock(c.Row[register].GetBytes(), clause)
			}
			return true, nil
		})
	}
	return input
}
