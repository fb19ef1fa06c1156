package sql

import (
	"crypto/sha256"
	"errors"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A transaction claims its idempotency key with a row that holds an expiry and its start time. The row is in the
// gateway's home, or in home Global for a global transaction, which can write nowhere else.

const (
	idempotencyKeyConstraint = "domicile.idempotency_key"
	keyHashLength            = 16
	// globalSweepRowCount is the number of other global claims that a global claim examines for expiry.
	// Hashes are uniform, so about one global claim in this many is an expired one.
	globalSweepRowCount = 8
)

// IdempotencyClaim is one transaction's use of an idempotency key.
type IdempotencyClaim struct {
	// Key may hold personal data. Only its hash enters a program.
	Key    string
	Region string
	// Now decides which earlier claims have expired. Expiry is that of this claim.
	Now, Expiry txn.Time
}

func (claim IdempotencyClaim) listArguments() []value.Value {
	hash := sha256.Sum256([]byte(claim.Region + "\x00" + claim.Key))
	return []value.Value{value.NewBytea(hash[:keyHashLength]), value.NewInt(int64(claim.Now)), value.NewInt(int64(claim.Expiry))}
}

// NewCheck returns the read-only call that fails with 23505 if the key is claimed.
func (claim IdempotencyClaim) NewCheck() InternalCall {
	return InternalCall{"CALL domicile.check_key($1, $2)", claim.listArguments()[:2]}
}

// NewWrite returns the call that claims the key, or fails with 23505. It must be the first call of
// its transaction, so that a duplicate fails with this error and no other.
func (claim IdempotencyClaim) NewWrite(isGlobal bool) InternalCall {
	if isGlobal {
		return InternalCall{"CALL domicile.claim_global_key($1, $2, $3)", claim.listArguments()}
	}
	return InternalCall{"CALL domicile.claim_key($1, $2, $3)", claim.listArguments()}
}

// IsDuplicateTransaction reports whether err says that the transaction's idempotency key is claimed.
func IsDuplicateTransaction(err error) bool { return violatesConstraint(err, idempotencyKeyConstraint) }

func violatesConstraint(err error, constraint string) bool {
	failure, isSQL := errors.AsType[*sqlerr.Error](err)
	return isSQL && !failure.IsRaised && failure.Table == "" && failure.Constraint == constraint
}

var claimParameters = []catalog.Parameter{defineInput("hash", value.Bytea), defineInput("now", value.Int8), defineInput("expiry", value.Int8)}

var idempotencyRoutines = []plpgsql.SystemRoutine{
	{Definition: defineSystemRoutine("check_key", value.Void, claimParameters[:2]...), Run: checkKey, IsInternal: true},
	{
		Definition: defineSystemRoutine("claim_key", value.Void, claimParameters...),
		Effects:    plan.Effects{WritesHomed: true}, Run: claimKey, IsInternal: true,
	},
	{
		Definition: defineSystemRoutine("claim_global_key", value.Void, claimParameters...),
		Effects:    plan.Effects{WritesGlobal: true}, Run: claimGlobalKey, IsInternal: true,
	},
}

func buildClaimKey(home txn.Home, hash value.Value) txn.Key {
	return txn.NewKey(home, idempotencyKeyRelation).AppendString(hash.GetText())
}

func checkUnclaimed(c *eval.Context, arguments []value.Value, homes ...txn.Home) error {
	for _, home := range homes {
		stored, err := c.Store.Get(buildClaimKey(home, arguments[0]), 0)
		if err != nil {
			return err
		}
		if stored != nil && !IsExpired(stored, txn.Time(arguments[1].GetInt())) {
			failure := sqlerr.New(sqlerr.UniqueViolation, "a transaction with this domicile.idempotency_key has already committed")
			failure.Constraint = idempotencyKeyConstraint
			return failure
		}
	}
	return nil
}

func checkKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, checkUnclaimed(c, arguments, c.Home, txn.Global)
}

func putClaim(c *eval.Context, arguments []value.Value, home txn.Home) error {
	stored := row.Row{}.AppendInt(arguments[2].GetInt())
	if !c.IsVersion1 {
		stored = stored.AppendInt(int64(c.Now))
	}
	return putSystemRow(c, buildClaimKey(home, arguments[0]), stored)
}

// BuildKey returns the key of the claim's row in home.
func (claim IdempotencyClaim) BuildKey(home txn.Home) txn.Key {
	return buildClaimKey(home, claim.listArguments()[0])
}

// DecodeClaimStartTime returns now() of the transaction that wrote stored, or 0 for program version 1.
func DecodeClaimStartTime(stored row.Row) txn.Time {
	var expiry, startedAt row.Field
	if rest := stored.DecodeNext(&expiry); len(rest) > 0 {
		rest.DecodeNext(&startedAt)
	}
	return txn.Time(startedAt.Int)
}

// NewClaimedErasureSpan returns the pending erasures of the transaction that wrote stored, a claim of home.
func NewClaimedErasureSpan(home txn.Home, stored row.Row) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(home, pendingErasureRelation).AppendInt(int64(DecodeClaimStartTime(stored))))
}

func claimKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if err := checkUnclaimed(c, arguments, c.Home, txn.Global); err != nil {
		return value.Null, err
	}
	return value.Null, putClaim(c, arguments, c.Home)
}

// claimGlobalKey also deletes expired claims, since a transaction of their own would open an era.
func claimGlobalKey(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if err := checkUnclaimed(c, arguments, txn.Global); err != nil {
		return value.Null, err
	}
	var expired []txn.Key
	relation, own := txn.NewPrefixSpan(txn.NewKey(txn.Global, idempotencyKeyRelation)), buildClaimKey(txn.Global, arguments[0])
	remainingCount := globalSweepRowCount
	for _, span := range [...]txn.Span{{Start: own, End: relation.End}, {Start: relation.Start, End: own}} {
		err := c.Store.Scan(span, 0, func(key txn.Key, stored row.Row) (bool, error) {
			if remainingCount--; remainingCount >= 0 && IsExpired(stored, txn.Time(arguments[1].GetInt())) {
				expired = append(expired, key)
			}
			return remainingCount > 0, nil
		})
		if err != nil {
			return value.Null, err
		}
	}
	for _, key := range expired {
		if err := putSystemRow(c, key, nil); err != nil {
			return value.Null, err
		}
	}
	return value.Null, putClaim(c, arguments, txn.Global)
}
