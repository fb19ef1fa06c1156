package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/equality"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// Idempotency keys, the keys of advisory locks and the results of current_setting reach the logs outside the arguments of the client's calls.

// SetIdempotencyKey makes ConcealRepeatedValues refuse t if key repeats one of its personal values.
func (t *Transaction) SetIdempotencyKey(key string) { t.idempotencyKey = key }

func (t *Transaction) repeatsPersonalValue(shared ...value.Value) bool {
	return len(shared) > 0 && slices.ContainsFunc(equality.FindMatches([]equality.Statement{{Shared: shared, Personal: t.personalValues}}),
		func(match equality.Match) bool { return !match.IsCoincidence })
}

func (t *Transaction) checkSettingValues() error {
	if !t.repeatsPersonalValue(t.oracle.ListSettingValues()...) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "the result of current_setting repeats a personal value of the transaction").
		WithHint("Every region stores that result. Put an ID in the setting.")
}

func (t *Transaction) checkIdempotencyKey() error {
	if t.idempotencyKey == "" || !t.repeatsPersonalValue(value.NewText(t.idempotencyKey)) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "domicile.idempotency_key repeats a personal value of the transaction").
		WithHint("Every region stores the key's hash. Use a random key.")
}

// CheckLockKeys returns 42501 if one of calls may take an advisory lock, and needs a value as a shared one that is
// personal in t or in calls. Those may be nil, or bound to another Transaction.
func (t *Transaction) CheckLockKeys(calls []*Call) error {
	statements := make([]equality.Statement, len(calls), len(calls)+1)
	for i, call := range calls {
		if call == nil {
			continue
		}
		statements[i].Personal = call.personalArguments
		if call.Prepared.TakesAdvisoryLock {
			statements[i].Shared, statements[i].AllowsSingleWords = call.listPublicValues(), !call.Prepared.source.keepsLiterals()
		}
	}
	repeatedIndexes := map[*Call][]int{}
	matches := equality.FindMatches(append(statements, equality.Statement{Personal: t.personalValues}))
	t.engine.markRepeatedWords(calls, matches)
	for _, match := range matches {
		if call := calls[match.StatementIndex]; !match.IsCoincidence && t.engine.needsConcealment(call, match) {
			repeatedIndexes[call] = append(repeatedIndexes[call], match.ArgumentIndex)
		}
	}
	if !slices.ContainsFunc(calls, func(call *Call) bool { return t.engine.needsSharedArguments(call, repeatedIndexes[call]) }) {
		return nil
	}
	return sqlerr.New(sqlerr.InsufficientPrivilege, "the key of an advisory lock cannot derive from a value that is personal elsewhere in the transaction").
		WithHint("Every region stores the key. Lock the row's ID, or rely on a unique index.")
}

// needsSharedArguments reports whether one of the arguments at indexes reaches a shared target, such as a lock's key.
func (e *Engine) needsSharedArguments(call *Call, indexes []int) bool {
	if indexes == nil {
		return false
	} else if call.Prepared.source.keepsLiterals() {
		return true
	}
	_, err := e.concealParameters(call.Prepared, indexes)
	return err != nil
}
