package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// These routines find their table when they run, in the catalog of the transaction's
// era, so a statement that calls one has no dependency on it. If a child table was added after the
// reconnaissance, the replay leaves its footprint and the gateway retries.
var tableRoutines = []plpgsql.SystemRoutine{
	{Definition: eraseDefinition, Effects: erasingWrite, Run: selectByVersion(legacy.EraseSubject, erasure.EraseSubject), Group: catalog.EraseRole},
	{
		Definition: defineSystemRoutine("erase_subject", value.Bool, eraseDefinition.Parameters...),
		Effects:    erasingWrite, Run: erasure.EraseAndReport, Group: catalog.EraseRole, MinVersion: 6,
	},
	{Definition: eraseReusedKeyDefinition, Effects: erasingWrite, Run: selectByVersion(legacy.EraseReusedKey, erasure.EraseReusedKey), Group: catalog.EraseRole},
}

var eraseDefinition = defineSystemRoutine("erase", value.Void,
	defineInput("subject_table", value.Text), defineInput("subject_home", value.Text), defineInput("subject_id", value.Unknown))

var (
	eraseReusedKeyDefinition = defineSystemRoutine("erase_reused_key", value.Void, append(slices.Clip(eraseDefinition.Parameters), defineInput("holder", value.Text))...)
	erasingWrite             = plan.Effects{WritesHomed: true, Erases: true}
)

var erasureRoutines = []plpgsql.SystemRoutine{
	defineKeyListRoutine("mark_purged", selectByVersion(legacy.MarkPurged, passKeyList(erasure.MarkPurged))),
	defineKeyListRoutine("reopen_erasures", passKeyList(erasure.ReopenRows)),
	{Definition: defineSystemRoutine("sweep_holders", value.Void, defineInput("rows", value.Bytea)), Effects: plan.Effects{WritesHomed: true}, Run: sweepHolders, IsInternal: true},
	{
		Definition: defineSystemRoutine("repeat_erasures", value.Void, defineInput("home", value.Int8), defineInput("repetitions", value.Bytea)),
		Effects:    erasingWrite, Run: repeatErasures, IsInternal: true,
	},
	{Definition: defineSystemRoutine("check_erasures", value.Void), Effects: erasingWrite, Run: checkErasures, IsInternal: true},
	{
		Definition: defineSystemRoutine("erasures", value.Record,
			defineColumn("subject_table", value.Text), defineColumn("home", value.Text), defineColumn("subject_id", value.Text),
			defineColumn("acknowledged_at", value.Timestamptz), defineColumn("purged_at", value.Timestamptz), defineColumn("pending_nodes", value.Text)),
		ScanView: erasure.ScanView, Group: catalog.EraseRole,
	},
}

// selectByVersion returns the routine that runs earlier in the programs before version 4, and else current.
func selectByVersion(earlier, current plpgsql.SystemFunc) plpgsql.SystemFunc {
	return func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		if c.IsBeforeVersion4 {
			return earlier(c, arguments)
		}
		return current(c, arguments)
	}
}

func defineKeyListRoutine(name string, run plpgsql.SystemFunc) plpgsql.SystemRoutine {
	return plpgsql.SystemRoutine{Definition: defineSystemRoutine(name, value.Void, defineInput("keys", value.Bytea)), Effects: plan.Effects{WritesHomed: true}, Run: run, IsInternal: true}
}

// passKeyList returns the routine whose argument is a result of encodeKeyList.
func passKeyList(run func(*eval.Context, []txn.Key) error) plpgsql.SystemFunc {
	return func(c *eval.Context, arguments []value.Value) (value.Value, error) {
		r := codec.NewReader(arguments[0].GetBytes())
		return value.Null, run(c, codec.GetList(&r, txn.DecodeKey))
	}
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

// NewErasureCheck returns a call that deletes an absent row of the pending relation, beside those of its transaction.
func NewErasureCheck() InternalCall { return InternalCall{Text: "CALL domicile.check_erasures()"} }

func checkErasures(c *eval.Context, _ []value.Value) (value.Value, error) {
	return value.Null, c.PutSystemRow(erasure.Row{AcknowledgedAt: c.Now}.BuildKey(c.Home, erasure.PendingRelation), nil)
}

// NewErasureReopening returns the call of erasure.ReopenRows. keys have one home.
func NewErasureReopening(keys []txn.Key) InternalCall {
	return InternalCall{"CALL domicile.reopen_erasures($1)", []value.Value{encodeKeyList(keys)}}
}

// NewErasureRepetition returns the call that applies repetitions in home.
func NewErasureRepetition(home txn.Home, repetitions []erasure.Repetition) InternalCall {
	var w codec.Writer
	erasure.EncodeRepetitions(&w, repetitions)
	return InternalCall{"CALL domicile.repeat_erasures($1, $2)", []value.Value{value.NewInt(int64(home)), value.NewBytea(w)}}
}

func repeatErasures(c *eval.Context, arguments []value.Value) (value.Value, error) {
	r := codec.NewReader(arguments[1].GetBytes())
	for _, repetition := range erasure.DecodeRepetitions(&r) {
		if err := repetition.Apply(c, txn.Home(arguments[0].GetInt())); err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}

// NewHolderSweep returns the call of erasure.SweepHolderRow for each of rows, which have one home.
func NewHolderSweep(rows []workspace.Write) InternalCall {
	return InternalCall{"CALL domicile.sweep_holders($1)", []value.Value{encodeWrites(rows)}}
}

func sweepHolders(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, applyWrites(c, arguments[0], erasure.SweepHolderRow)
}

// NewRestoredValueErasure returns the idempotent call that erases the values of rows, which have one home, wherever a restored row still has them.
func NewRestoredValueErasure(rows []legacy.BackedUpRow) InternalCall {
	return InternalCall{"CALL domicile.erase_restored_values($1)", []value.Value{legacy.EncodeBackedUpRows(rows)}}
}

// NewDivergence returns the call of catalog.Catalog.AddDivergence.
func NewDivergence(backupTime txn.Time) InternalCall {
	return InternalCall{"CALL domicile.add_divergence($1)", []value.Value{value.NewInt(int64(backupTime))}}
}
