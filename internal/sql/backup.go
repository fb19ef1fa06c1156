package sql

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// BackupFunction is the eval.GatewayCall.Function of domicile.backup_command.
const BackupFunction = "backup_command"

// IsBackedUp reports whether a backup at catalog c holds the rows of relation. Personal indexes are left
// out, because a restore rebuilds them from the values that are not purged by then.
func IsBackedUp(c *catalog.Catalog, relation txn.RelationID) bool {
	if _, index := c.GetIndex(relation); index != nil {
		return !index.IsPersonal
	}
	return relation != advisoryLockRelation && relation != placementRelation && relation != catalog.SlotRelation && relation != txn.OrderedChangeRelation &&
		relation != catalog.BackupRelation && !c.IsDropped(relation)
}

var (
	globalWrite       = plan.Effects{WritesGlobal: true}
	restoreParameters = []catalog.Parameter{defineInput("id", value.Text), defineInput("writes", value.Bytea)}
	keyLossParameters = []catalog.Parameter{defineInput("summary", value.Bytea), defineInput("backup_time", value.Int8), defineInput("keys", value.Bytea), defineInput("origin", value.Int8)}
	keyParameters     = []catalog.Parameter{defineInput("key", value.Bytea), defineInput("stored", value.Bytea)}
)

var backupRoutines = []plpgsql.SystemRoutine{
	{Definition: defineSystemRoutine(BackupFunction, value.Text, defineInput("request", value.Text)), Run: runBackupCommand},
	{Definition: defineSystemRoutine("insert_global_row", value.Bytea, keyParameters...), Effects: globalWrite, Run: insertGlobalRow, IsInternal: true},
	{Definition: defineSystemRoutine("put_global_row", value.Void, keyParameters...), Effects: globalWrite, Run: putGlobalRow, IsInternal: true},
	{Definition: defineSystemRoutine("delete_global_row", value.Void, keyParameters[0]), Effects: globalWrite, Run: deleteGlobalRow, IsInternal: true},
	{
		Definition: defineSystemRoutine("swap_global_row", value.Bytea, keyParameters[0], keyParameters[1], defineInput("expected", value.Bytea)),
		Effects:    globalWrite, Run: swapGlobalRow, IsInternal: true,
	},
	{Definition: defineSystemRoutine("begin_restore", value.Void, restoreParameters[0]), Effects: globalWrite, Run: beginRestore, IsInternal: true},
	{Definition: defineSystemRoutine("restore_rows", value.Void, restoreParameters...), Effects: plan.Effects{WritesHomed: true}, Run: restoreRows, IsInternal: true},
	{Definition: defineSystemRoutine("restore_global_rows", value.Void, restoreParameters...), Effects: globalWrite, Run: restoreRows, IsInternal: true},
	{Definition: defineSystemRoutine("restore_fields", value.Void, restoreParameters...), Effects: plan.Effects{WritesHomed: true}, Run: restoreFields, IsInternal: true},
	{Definition: defineSystemRoutine("restore_global_fields", value.Void, restoreParameters...), Effects: globalWrite, Run: restoreFields, IsInternal: true},
	{Definition: defineSystemRoutine("end_restore", value.Void, restoreParameters...), Effects: globalWrite, Run: endRestore, IsInternal: true},
	{Definition: defineSystemRoutine("add_key_loss", value.Void, keyLossParameters[:2]...), Effects: globalWrite, Run: legacy.AddKeyLoss, IsInternal: true},
	{Definition: defineSystemRoutine("add_divergence", value.Void, keyLossParameters[1:2]...), Effects: globalWrite, Run: legacy.AddDivergence, IsInternal: true},
	{Definition: defineSystemRoutine("sweep_key_releases", value.Bytea, keyParameters[0]), Effects: plan.Effects{WritesHomed: true}, Run: legacy.SweepKeyReleases, IsInternal: true},
	{
		Definition: defineSystemRoutine("erase_restored_values", value.Void, defineInput("rows", value.Bytea)),
		Effects:    plan.Effects{WritesHomed: true, Erases: true}, Run: legacy.EraseRestoredValues, IsInternal: true,
	},
	{
		Definition: defineSystemRoutine("mark_undecided_erasures", value.Void, defineInput("backup_id", value.Text), keyLossParameters[1], keyLossParameters[2]),
		Effects:    plan.Effects{WritesHomed: true}, Run: legacy.MarkUndecidedErasures, IsInternal: true,
	},
	{Definition: defineSystemRoutine("mark_lost_keys", value.Void, keyLossParameters...), Effects: plan.Effects{WritesHomed: true}, Run: legacy.MarkLostKeys, IsInternal: true},
}

// runBackupCommand is for superusers. It cannot run in a sequenced transaction, since it acts on one node.
func runBackupCommand(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if c.Mode != eval.ReadOnly || c.RunAtGateway == nil {
		return value.Null, sqlerr.NewUnsupported("domicile.backup_command in a transaction that writes")
	}
	if arguments[0].IsNull() {
		return value.Null, nil
	}
	c.GatewayCallCount++
	return c.RunAtGateway(&eval.GatewayCall{Function: BackupFunction, Number: c.GatewayCallCount, Arguments: arguments[:1]})
}

// NewGlobalInsertion returns the query that writes stored at key unless that has a row, and returns the row there.
func NewGlobalInsertion(key txn.Key, stored row.Row) InternalCall {
	return InternalCall{"SELECT domicile.insert_global_row($1, $2)", []value.Value{value.NewBytea(key), value.NewBytea(stored)}}
}

func insertGlobalRow(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key := txn.Key(arguments[0].GetText())
	if stored, err := c.Store.Get(key, kv.ForWrite); stored != nil || err != nil {
		return value.NewBytea(stored), err
	}
	return arguments[1], putSystemRow(c, key, row.Row(arguments[1].GetText()))
}

// NewGlobalSwap returns the query that writes stored at key if the row there is expected, and returns the previous row.
// An empty row stands for an absent one.
func NewGlobalSwap(key txn.Key, expected, stored row.Row) InternalCall {
	return InternalCall{"SELECT domicile.swap_global_row($1, $2, $3)", []value.Value{value.NewBytea(key), value.NewBytea(stored), value.NewBytea(expected)}}
}

func swapGlobalRow(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key := txn.Key(arguments[0].GetText())
	// A slot would miss the rows of a restore.
	if err := c.Catalog.CheckNotRestoring(); err != nil && c.Catalog.ClusterVersion >= 5 && key.GetRelation() == catalog.SlotRelation {
		return value.Null, err
	}
	previous, err := c.Store.Get(key, kv.ForWrite)
	if err == nil && bytes.Equal(previous, arguments[2].GetBytes()) {
		err = putSystemRow(c, key, append(row.Row(nil), arguments[1].GetBytes()...))
	}
	return value.NewBytea(previous), err
}

// putGlobalRow occurs only in logged programs before version 3.
func putGlobalRow(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, putSystemRow(c, txn.Key(arguments[0].GetText()), row.Row(arguments[1].GetText()))
}

// deleteGlobalRow occurs only in logged programs before version 3.
func deleteGlobalRow(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, putSystemRow(c, txn.Key(arguments[0].GetText()), nil)
}

// NewRestoreBeginning returns the call that reserves an empty cluster for the restore id.
func NewRestoreBeginning(id string) InternalCall {
	return InternalCall{"CALL domicile.begin_restore($1)", []value.Value{value.NewText(id)}}
}

func beginRestore(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, c.Catalog.BeginRestore(c.Store, arguments[0].GetText())
}

func newRestoreCall(routine, id string, writes []workspace.Write) InternalCall {
	return InternalCall{"CALL domicile." + routine + "($1, $2)", []value.Value{value.NewText(id), encodeWrites(writes)}}
}

func encodeWrites(writes []workspace.Write) value.Value {
	var w codec.Writer
	codec.PutList(&w, writes, func(write workspace.Write, w *codec.Writer) {
		w.PutBytes(write.Key)
		w.PutBytes(write.Row)
	})
	return value.NewBytea(w)
}

// NewRowRestore returns the call that makes writes, which are at least one and all in one home.
func NewRowRestore(id string, writes []workspace.Write) InternalCall {
	if writes[0].Key.GetHome() == txn.Global {
		return newRestoreCall("restore_global_rows", id, writes)
	}
	return newRestoreCall("restore_rows", id, writes)
}

// NewFieldRestore returns the call that writes the fields of part.Row that are not NULL, and keeps the row's other
// fields. The calls for one row may commit in any order, and repeatedly.
func NewFieldRestore(id string, part workspace.Write) InternalCall {
	if part.Key.GetHome() == txn.Global {
		return newRestoreCall("restore_global_fields", id, []workspace.Write{part})
	}
	return newRestoreCall("restore_fields", id, []workspace.Write{part})
}

func restoreFields(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return applyRestoreWrites(c, arguments, mergeFields)
}

func mergeFields(c *eval.Context, key txn.Key, part row.Row) error {
	stored, err := c.Store.Get(key, kv.ForWrite)
	if err != nil {
		return err
	}
	var merged row.Row
	for len(part) > 0 {
		field, storedField := part[:part.MeasureField()], stored[:stored.MeasureField()]
		part, stored = part[len(field):], stored[len(storedField):]
		if row.Tag(field[0]) == row.TagNull && len(storedField) > 0 {
			field = storedField
		}
		merged = append(merged, field...)
	}
	return putSystemRow(c, key, merged)
}

func restoreRows(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return applyRestoreWrites(c, arguments, putSystemRow)
}

// applyRestoreWrites checks the ID, so that a delayed duplicate cannot overwrite what clients write after the restore.
func applyRestoreWrites(c *eval.Context, arguments []value.Value, write func(*eval.Context, txn.Key, row.Row) error) (value.Value, error) {
	if c.Catalog.RestoreID != arguments[0].GetText() {
		return value.Null, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "restore %s is not in progress", arguments[0].GetText())
	}
	return value.Null, applyWrites(c, arguments[1], write)
}

// applyWrites passes each element of encoded, a result of encodeWrites, to write.
func applyWrites(c *eval.Context, encoded value.Value, write func(*eval.Context, txn.Key, row.Row) error) error {
	r := codec.NewReader([]byte(encoded.GetText()))
	for range r.GetCount() {
		key, stored := txn.DecodeKey(&r), r.GetBytes()
		if bytes.Equal(key, catalog.ClusterVersionKey) {
			continue // a restored cluster keeps its own, which may be higher
		}
		if err := write(c, key, stored); err != nil {
			return err
		}
	}
	return nil
}

// NewRestoreEnd returns the call that ends the restore id with writes, which hold the catalog. Repeating it
// changes nothing.
func NewRestoreEnd(id string, writes []workspace.Write) InternalCall {
	return newRestoreCall("end_restore", id, writes)
}

func endRestore(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if c.Catalog.RestoreID == "" {
		return value.Null, nil
	}
	if err := catalog.EndRestore(c.Store); err != nil {
		return value.Null, err
	}
	return restoreRows(c, arguments)
}
