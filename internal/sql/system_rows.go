package sql

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// System relations hold ordinary rows that system routines write, so they are ordered, replicated and
// checkpointed like any table. Their IDs lie between catalog.RelationID and catalog.FirstRelationID.
const (
	idempotencyKeyRelation txn.RelationID = 2
	failedCallRelation     txn.RelationID = 3
	counterRelation        txn.RelationID = 16
	advisoryLockRelation   txn.RelationID = 17
	decisionRelation       txn.RelationID = 18
	progressRelation       txn.RelationID = 19
	// firstCallQueueRelation plus a home is the queue of the deferred calls that await that home.
	firstCallQueueRelation txn.RelationID = 64
)

// ListExpiringSpans returns the relations of home whose rows start with an expiry time.
func ListExpiringSpans(home txn.Home) []txn.Span {
	return []txn.Span{txn.NewPrefixSpan(txn.NewKey(home, idempotencyKeyRelation)), txn.NewPrefixSpan(txn.NewKey(home, failedCallRelation)),
		erasure.NewPurgedSpan(home)}
}

// IsExpired reports whether a row of an expiring relation may be deleted at now.
func IsExpired(stored row.Row, now txn.Time) bool {
	var expiry row.Field
	stored.DecodeNext(&expiry)
	return txn.Time(expiry.Int) < now
}

// InternalCall is a statement for parser.ParseInternal, with its arguments.
type InternalCall struct {
	Text      string
	Arguments []value.Value
}

// NewExpiredRowDeletion returns the call that deletes those of keys whose rows have expired at now.
func NewExpiredRowDeletion(keys []txn.Key, now txn.Time) InternalCall {
	return InternalCall{"CALL domicile.delete_expired($1, $2)", []value.Value{encodeKeyList(keys), value.NewInt(int64(now))}}
}

var deleteExpiredRoutine = plpgsql.SystemRoutine{
	Definition: defineSystemRoutine("delete_expired", value.Void, defineInput("keys", value.Bytea), defineInput("now", value.Int8)),
	Effects:    plan.Effects{WritesHomed: true}, Run: deleteExpiredRows, IsInternal: true,
}

// deleteExpiredRows checks each expiry again, because a row may have been replaced since it was listed.
func deleteExpiredRows(c *eval.Context, arguments []value.Value) (value.Value, error) {
	r := codec.NewReader(arguments[0].GetBytes())
	for _, key := range codec.GetList(&r, txn.DecodeKey) {
		stored, err := c.Store.Get(key, kv.ForWrite)
		if err == nil && stored != nil && IsExpired(stored, txn.Time(arguments[1].GetInt())) {
			err = putSystemRow(c, key, nil)
		}
		if err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}

var putSystemRow = (*eval.Context).PutSystemRow
