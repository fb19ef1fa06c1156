package sql

import (
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// An erasure writes one row to its home's pending relation. Once every node of the home has purged the
// position of that row, a gateway moves it to the purged relation, where it expires.
const (
	pendingErasureRelation txn.RelationID = 32
	purgedErasureRelation  txn.RelationID = 33
	// PurgedErasureRetention is how long domicile.erasures lists an erasure after its purge.
	PurgedErasureRetention = 48 * time.Hour
)

// Erasure is a decoded row of either relation.
type Erasure struct {
	// AcknowledgedAt is the start time of the transaction, so it is never later than the acknowledgement.
	AcknowledgedAt txn.Time
	// PurgedAt is 0 in the pending relation.
	PurgedAt                txn.Time
	SubjectTable, SubjectID string
	// reach is what DecodeReach decodes. Only pending rows have it, and isVersion1 means that such a row lacks the field.
	reach      string
	isVersion1 bool
}

// NewPendingErasureSpan returns the erasures of home that are not purged yet, oldest first.
func NewPendingErasureSpan(home txn.Home) txn.Span {
	return txn.NewPrefixSpan(txn.NewKey(home, pendingErasureRelation))
}

// DecodeErasure decodes a row of either relation.
func DecodeErasure(stored row.Row) Erasure {
	var fields [6]row.Field
	for i := 0; i < len(fields) && len(stored) > 0; i++ {
		stored = stored.DecodeNext(&fields[i])
	}
	return Erasure{
		AcknowledgedAt: txn.Time(fields[1].Int), PurgedAt: txn.Time(fields[2].Int),
		SubjectTable: string(fields[3].Bytes), SubjectID: string(fields[4].Bytes), reach: string(fields[5].Bytes), isVersion1: fields[5].Tag == row.TagNull,
	}
}

func (e Erasure) buildKey(home txn.Home, relation txn.RelationID) txn.Key {
	return txn.NewKey(home, relation).AppendInt(int64(e.AcknowledgedAt)).AppendString(e.SubjectTable).AppendString(e.SubjectID)
}

// putRow writes e. The row starts with the expiry, which matters only in the purged relation.
func (e Erasure) putRow(c *eval.Context, home txn.Home, relation txn.RelationID) error {
	stored := row.Row{}.AppendInt(int64(e.PurgedAt.Add(PurgedErasureRetention))).
		AppendInt(int64(e.AcknowledgedAt)).AppendInt(int64(e.PurgedAt)).AppendString(e.SubjectTable).AppendString(e.SubjectID)
	if relation == pendingErasureRelation && !c.IsVersion1 {
		stored = stored.AppendString(e.reach)
	}
	return putSystemRow(c, e.buildKey(home, relation), stored)
}

// NewPurgeReport returns the call that marks the pending erasures at keys as purged.
func NewPurgeReport(keys []txn.Key) InternalCall {
	return InternalCall{"CALL domicile.mark_purged($1)", []value.Value{encodeKeyList(keys)}}
}

func encodeKeyList(keys []txn.Key) value.Value {
	var w codec.Writer
	codec.PutList(&w, keys, func(key txn.Key, w *codec.Writer) { w.PutBytes(key) })
	return value.NewBytea(w)
}

var erasureRoutines = []plpgsql.SystemRoutine{
	{
		Definition: defineSystemRoutine("mark_purged", value.Void, defineInput("keys", value.Bytea)),
		Effects:    plan.Effects{WritesHomed: true}, Run: markPurged, IsInternal: true,
	},
	{Definition: defineSystemRoutine("check_erasures", value.Void), Effects: plan.Effects{WritesHomed: true, Erases: true}, Run: checkErasures, IsInternal: true},
	{
		Definition: defineSystemRoutine("erasures", value.Record,
			defineColumn("subject_table", value.Text), defineColumn("home", value.Text), defineColumn("subject_id", value.Text),
			defineColumn("acknowledged_at", value.Timestamptz), defineColumn("purged_at", value.Timestamptz), defineColumn("pending_nodes", value.Text)),
		ScanView: scanErasures, Group: catalog.EraseRole,
	},
}

// NewErasureCheck returns a call that deletes an absent row of the pending relation, beside those of its transaction.
func NewErasureCheck() InternalCall { return InternalCall{Text: "CALL domicile.check_erasures()"} }

func checkErasures(c *eval.Context, _ []value.Value) (value.Value, error) {
	return value.Null, putSystemRow(c, Erasure{AcknowledgedAt: c.Now}.buildKey(c.Home, pendingErasureRelation), nil)
}

// markPurged moves the pending erasures at the given keys, which have one home, to the purged relation. It skips
// the undecided ones that no other of them decides, and the rows that another gateway has moved already.
func markPurged(c *eval.Context, arguments []value.Value) (value.Value, error) {
	var purged, undecided []Erasure
	var home txn.Home
	r := codec.NewReader(arguments[0].GetBytes())
	for _, key := range codec.GetList(&r, txn.DecodeKey) {
		stored, err := c.Store.Get(key, kv.ForWrite)
		if err != nil {
			return value.Null, err
		} else if stored == nil {
			continue
		}
		erasure := DecodeErasure(stored)
		if backups, err := erasure.listUndecidedBackups(c); err != nil {
			return value.Null, err
		} else if backups == nil {
			purged, home = append(purged, erasure), key.GetHome()
		} else {
			undecided = append(undecided, erasure)
		}
	}
	for _, erasure := range append(listDecidedErasures(c.Catalog, undecided, purged), purged...) {
		erasure.PurgedAt = c.Now
		if err := erasure.putRow(c, home, purgedErasureRelation); err != nil {
			return value.Null, err
		}
		if err := putSystemRow(c, erasure.buildKey(home, pendingErasureRelation), nil); err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}

// scanErasures lists the erasures of the gateway's home. It cannot run in a sequenced transaction, since
// pending_nodes is not a function of the logs.
func scanErasures(c *eval.Context, emit func(...value.Value) error) error {
	if c.Mode != eval.ReadOnly || c.ListPendingNodes == nil {
		return sqlerr.NewUnsupported("domicile.erasures in a transaction that writes")
	}
	home := value.NewText(c.GetHomeName(c.Home))
	findUnrecorded := sync.OnceValues(c.FindUnrecordedErasures)
	for _, relation := range [...]txn.RelationID{purgedErasureRelation, pendingErasureRelation} {
		err := c.Store.Scan(txn.NewPrefixSpan(txn.NewKey(c.Home, relation)), 0, func(key txn.Key, stored row.Row) (bool, error) {
			erasure, purgedAt, pendingNodes := DecodeErasure(stored), value.Null, ""
			acknowledgedAt := value.NewTimestamptzFromTime(erasure.AcknowledgedAt)
			if erasure.PurgedAt != 0 {
				purgedAt = value.NewTimestamptzFromTime(erasure.PurgedAt)
			} else {
				undecided, err := erasure.listUndecidedBackups(c)
				if err != nil {
					return false, err
				}
				if isUnrecorded, err := findUnrecorded(); err != nil {
					return false, err
				} else if isUnrecorded[string(key)] || undecided != nil {
					acknowledgedAt = value.Null
				}
				names := slices.DeleteFunc(c.ListPendingNodes(erasure.AcknowledgedAt), func(name string) bool { return slices.Contains(undecided, name) })
				pendingNodes = strings.Join(append(names, undecided...), ",")
			}
			return true, emit(value.NewText(erasure.SubjectTable), home, value.NewText(erasure.SubjectID), acknowledgedAt, purgedAt, value.NewText(pendingNodes))
		})
		if err != nil {
			return err
		}
	}
	return nil
}
