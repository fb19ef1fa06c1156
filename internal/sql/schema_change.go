package sql

import (
	"encoding/json"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// These routines are the steps of a staged schema change (catalog.Stage). Its gateway stages it, each
// home completes its rows, a homed record runs the transaction's other statements, and the change is
// published. Two rows hold its state, and the next change overwrites them:
//
//	in its decision home, decisionRelation   (ID, StageState, expiry)
//	in each home, progressRelation           (ID, StageState, table ID, cursor or error, validation count, draws)

// StageState is the state of a staged change, or of one home's work on it.
type StageState int64

// A change whose gateway has stopped renewing it becomes StageFailed.
const (
	StageRunning StageState = iota
	StageDone
	StageFailed
)

func newIntegerCall(text string, arguments ...int64) InternalCall {
	call := InternalCall{Text: text}
	for _, argument := range arguments {
		call.Arguments = append(call.Arguments, value.NewInt(argument))
	}
	return call
}

// defineInternalRoutine returns a routine whose parameters are bigints, but for a last one named data.
func defineInternalRoutine(name string, result value.Kind, effects plan.Effects, run plpgsql.SystemFunc, parameterNames ...string) plpgsql.SystemRoutine {
	var parameters []catalog.Parameter
	for _, parameterName := range parameterNames {
		if parameters = append(parameters, defineInput(parameterName, value.Int8)); parameterName == "data" {
			parameters[len(parameters)-1].Type.Kind = value.Bytea
		}
	}
	return plpgsql.SystemRoutine{Definition: defineSystemRoutine(name, result, parameters...), Effects: effects, Run: run, IsInternal: true}
}

var (
	homedEffects  = plan.Effects{WritesHomed: true}
	globalEffects = plan.Effects{WritesGlobal: true}
	stepEffects   = plan.Effects{WritesHomed: true, UsesPersonal: true}
)

var schemaChangeRoutines = []plpgsql.SystemRoutine{
	defineInternalRoutine("stage_change", value.Void, globalEffects, stageChange, "data"),
	defineInternalRoutine("finish_change", value.Void, globalEffects, finishChange, "id", "state"),
	defineInternalRoutine("renew_change", value.Int8, homedEffects, renewChange, "id", "now", "expiry"),
	defineInternalRoutine("advance_change", value.Bytea, stepEffects, advanceChange, "id", "home"),
	defineInternalRoutine("fail_change", value.Void, homedEffects, failChange, "id", "home", "data"),
	defineInternalRoutine("enter_change", value.Void, homedEffects, enterChange, "id"),
	defineInternalRoutine("verify_catalog", value.Void, plan.Effects{}, verifyCatalog, "version"),
	defineInternalRoutine("note_homed_writes", value.Void, plan.Effects{}, noteHomedWrites),
	defineInternalRoutine("complete_table", value.Void, stepEffects, completeTable, "table_id"),
	defineInternalRoutine("complete_table_with_seed", value.Void, stepEffects, completeTable, "table_id", "seed"),
	defineInternalRoutine("clear_dropped_fields", value.Bytea, homedEffects, clearDroppedFields, "table_id"),
	defineInternalRoutine("clear_dropped_span", value.Bytea, homedEffects, clearDroppedSpan, "data"),
	defineInternalRoutine("clear_dropped_rows", value.Void, homedEffects, clearDroppedRows, "table_id", "data"),
}

// NewStaging returns the call that stages a change, or fails with 40001 if its base is outdated.
func NewStaging(stage *catalog.Stage) (InternalCall, error) {
	data, err := json.Marshal(stage)
	return InternalCall{"CALL domicile.stage_change($1)", []value.Value{value.NewBytea(data)}}, err
}

func stageChange(c *eval.Context, arguments []value.Value) (value.Value, error) {
	var stage catalog.Stage
	if json.Unmarshal(arguments[0].GetBytes(), &stage) != nil {
		return value.Null, newCorruptError("schema change")
	}
	if _, err := verifyCatalog(c, []value.Value{value.NewInt(int64(stage.BaseVersion))}); err != nil {
		return value.Null, err
	}
	stage.IsSinceVersion3 = !c.IsBeforeVersion3
	return value.Null, c.Catalog.SaveStage(c.Store, &stage)
}

// NewCatalogCheck returns the call that fails with 40001 unless the transaction's catalog has version.
func NewCatalogCheck(version catalog.Version) InternalCall {
	return newIntegerCall("CALL domicile.verify_catalog($1)", int64(version))
}

// IsCatalogConflict reports whether err says that a change lost against another, or was discarded.
func IsCatalogConflict(err error) bool { return violatesConstraint(err, catalogConflictConstraint) }

const catalogConflictConstraint = "domicile.catalog"

func newCatalogConflictError() error {
	err := sqlerr.New(sqlerr.SerializationFailure, "could not serialize access due to a concurrent schema change").WithHint("The transaction might succeed if retried.")
	err.Constraint = catalogConflictConstraint
	return err
}

func verifyCatalog(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if c.Catalog.Version != catalog.Version(arguments[0].GetInt()) {
		return value.Null, newCatalogConflictError()
	}
	return value.Null, nil
}

func findStage(c *eval.Context, id value.Value) (*catalog.Stage, error) {
	if stage := c.Catalog.Stage; stage != nil && stage.ID == id.GetInt() {
		return stage, nil
	}
	return nil, newCatalogConflictError()
}

// NewStageFinish returns the call that publishes the staged change id if state is StageDone, and else
// discards it. It fails if another call has done either.
func NewStageFinish(id int64, state StageState) InternalCall {
	return newIntegerCall("CALL domicile.finish_change($1, $2)", id, int64(state))
}

func finishChange(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if _, err := findStage(c, arguments[0]); err != nil {
		return value.Null, err
	}
	return value.Null, c.Catalog.FinishStage(c.Store, StageState(arguments[1].GetInt()) == StageDone)
}

// NewStageRenewal returns the query for the StageState of the change id. A
// running change fails if it has expired at now, and otherwise lasts at least until expiry.
func NewStageRenewal(id int64, now, expiry txn.Time) InternalCall {
	return newIntegerCall("SELECT domicile.renew_change($1, $2, $3)", id, int64(now), int64(expiry))
}

// decodeIntegers sets targets from the first fields of stored, and returns the rest.
func decodeIntegers(stored row.Row, targets ...*int64) row.Row {
	for _, target := range targets {
		var field row.Field
		stored = stored.DecodeNext(&field)
		*target = field.Int
	}
	return stored
}

// BuildDecisionKey returns the key of the row that DecodeDecision reads.
func BuildDecisionKey(stage *catalog.Stage, world txn.Home) txn.Key {
	return txn.NewKey(stage.GetDecisionHome(world), decisionRelation).AppendInt(0)
}

// DecodeDecision returns the state and the expiry of stage. stored may be absent or of an earlier change.
func DecodeDecision(stored row.Row, stage *catalog.Stage) (StageState, txn.Time) {
	var id, state, expiry int64
	if decodeIntegers(stored, &id, &state, &expiry); id != stage.ID {
		return StageRunning, stage.Expiry
	}
	return StageState(state), txn.Time(expiry)
}

// updateDecision replaces the state and the expiry of a change that is running, and returns its state.
func updateDecision(c *eval.Context, id value.Value, update func(expiry int64) (StageState, int64)) (StageState, error) {
	stage, err := findStage(c, id)
	if err != nil {
		return 0, err
	}
	key := BuildDecisionKey(stage, c.GetWorld())
	stored, err := c.Store.Get(key, kv.ForWrite)
	state, expiry := DecodeDecision(stored, stage)
	if err != nil || state != StageRunning {
		return state, err
	}
	next, nextExpiry := update(int64(expiry))
	return next, putSystemRow(c, key, row.Row{}.AppendInt(stage.ID).AppendInt(int64(next)).AppendInt(nextExpiry))
}

func renewChange(c *eval.Context, arguments []value.Value) (value.Value, error) {
	state, err := updateDecision(c, arguments[0], func(expiry int64) (StageState, int64) {
		if expiry = max(expiry, arguments[2].GetInt()); expiry < arguments[1].GetInt() {
			return StageFailed, expiry
		}
		return StageRunning, expiry
	})
	return value.NewInt(int64(state)), err
}

// NewStageEntry returns the first call of a homed record that has DDL. The record's commit is that of
// the staged change id, or id is 0 because the DDL changes nothing. The DDL runs again, for the
// definitions that the later statements see, and its writes are discarded.
func NewStageEntry(id int64) InternalCall {
	return newIntegerCall("CALL domicile.enter_change($1)", id)
}

func enterChange(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].GetInt() != 0 {
		state, err := updateDecision(c, arguments[0], func(expiry int64) (StageState, int64) { return StageDone, expiry })
		if err != nil {
			return value.Null, err
		} else if state != StageDone {
			return value.Null, newCatalogConflictError()
		}
		if c.ClusterVersion >= 5 {
			c.RowChanges.StagedCatalog = c.Catalog.Stage.Next
		}
		c.Catalog = c.Catalog.Stage.Base
	}
	c.RowChanges.ListsAdds = c.ClusterVersion >= 5
	c.Store, c.IsStaged = globalWriteFilter{Store: c.Store, refusesRows: !c.IsBeforeVersion3}, true // a gateway's Store buffers them, and needs no filter in later calls
	return value.Null, nil
}

// NewStagedGlobalWriteError refuses a transaction that needs a staged change and writes rows of a global table.
func NewStagedGlobalWriteError() error {
	return sqlerr.NewUnsupported("writing rows of a global table in a transaction that uses or validates homed rows")
}

// globalWriteFilter discards the writes to the catalog, which the staged change has. It has no other write to
// home Global, so rows that were inserted after the gateway's snapshot would lack theirs.
type globalWriteFilter struct {
	kv.Store
	refusesRows bool
}

// Put implements kv.Store.
func (f globalWriteFilter) Put(key txn.Key, stored row.Row) error {
	switch {
	case key.GetHome() != txn.Global:
		return f.Store.Put(key, stored)
	case f.refusesRows && key.GetRelation() != catalog.RelationID:
		return NewStagedGlobalWriteError()
	}
	return nil
}

// NewHomedWriteNote returns the call after which DDL no longer assumes that a new table is empty.
func NewHomedWriteNote() InternalCall { return InternalCall{Text: "CALL domicile.note_homed_writes()"} }

func noteHomedWrites(c *eval.Context, _ []value.Value) (value.Value, error) {
	c.MayHaveHomedWrites = true
	return value.Null, nil
}

// NewTableCompletion returns the call that does all pending work of a table in the running transaction.
// Its random numbers depend only on seed.
func NewTableCompletion(id txn.RelationID, seed int64) InternalCall {
	return newIntegerCall("CALL domicile.complete_table_with_seed($1, $2)", int64(id), seed)
}

func completeTable(c *eval.Context, arguments []value.Value) (value.Value, error) {
	t := c.Catalog.GetTable(txn.RelationID(arguments[0].GetInt()))
	if t == nil {
		return value.Null, newCatalogConflictError()
	}
	if len(arguments) > 1 { // earlier releases passed no seed
		random := c.Random
		defer func() { c.Random = random }()
		c.SetSeed(uint64(arguments[1].GetInt()))
	}
	return value.Null, ddl.CompleteTable(c, t)
}

// GetStartTime returns now() of t.
func (t *Transaction) GetStartTime() txn.Time { return t.environment.Now }

// CallsSessionFunction reports whether p may call nextval or a similar function.
func (p *Prepared) CallsSessionFunction() bool { return p.compiled.effects.CallsSessionFunction }

// ListTables returns the tables that p depends on.
func (p *Prepared) ListTables() []*catalog.Table { return p.compiled.dependencies.tables }
