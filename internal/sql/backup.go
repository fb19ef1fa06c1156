package sql

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/plan"
	"github.com/domicile-db/domicile/internal/sql/plpgsql"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// These relations are in home Global. Package backup defines their rows.
const (
	// BackupRelation lists the backups that this cluster purges.
	BackupRelation txn.RelationID = 34
	// LineageRelation holds the ID that a cluster shares with those that are restored from its backups.
	LineageRelation txn.RelationID = 35
)

// FirstBackupTableField is the field of a row of BackupRelation from which it lists the names of the backup's tables.
const FirstBackupTableField = 5

// BackupFunction is the eval.GatewayCall.Function of domicile.backup_command.
const BackupFunction = "backup_command"

// IsBackedUp reports whether a backup at catalog c holds the rows of relation. Personal indexes are left
// out, because a restore rebuilds them from the values that are not purged by then.
func IsBackedUp(c *catalog.Catalog, relation txn.RelationID) bool {
	if _, index := c.GetIndex(relation); index != nil {
		return !index.IsPersonal
	}
	return relation != advisoryLockRelation && relation != placementRelation && relation != BackupRelation && !c.IsDropped(relation)
}

var (
	globalWrite       = plan.Effects{WritesGlobal: true}
	restoreParameters = []catalog.Parameter{defineInput("id", value.Text), defineInput("writes", value.Bytea)}
	keyParameters     = []catalog.Parameter{defineInput("key", value.Bytea), defineInput("stored", value.Bytea)}
)

var backupRoutines = []plpgsql.SystemRoutine{
	{Definition: defineSystemRoutine(BackupFunction, value.Text, defineInput("request", value.Text)), Run: runBackupCommand},
	{Definition: defineSystemRoutine("insert_global_row", value.Bytea, keyParameters...), Effects: globalWrite, Run: insertGlobalRow, IsInternal: true},
	{Definition: defineSystemRoutine("put_global_row", value.Void, keyParameters...), Effects: globalWrite, Run: putGlobalRow, IsInternal: true},
	{Definition: defineSystemRoutine("delete_global_row", value.Void, keyParameters[0]), Effects: globalWrite, Run: deleteGlobalRow, IsInternal: true},
	{Definition: defineSystemRoutine("begin_restore", value.Void, restoreParameters[0]), Effects: globalWrite, Run: beginRestore, IsInternal: true},
	{Definition: defineSystemRoutine("restore_rows", value.Void, restoreParameters...), Effects: plan.Effects{WritesHomed: true}, Run: restoreRows, IsInternal: true},
	{Definition: defineSystemRoutine("restore_global_rows", value.Void, restoreParameters...), Effects: globalWrite, Run: restoreRows, IsInternal: true},
	{Definition: defineSystemRoutine("end_restore", value.Void, restoreParameters...), Effects: globalWrite, Run: endRestore, IsInternal: true},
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

// NewGlobalPut returns the call that writes stored at key.
func NewGlobalPut(key txn.Key, stored row.Row) InternalCall {
	return InternalCall{"CALL domicile.put_global_row($1, $2)", []value.Value{value.NewBytea(key), value.NewBytea(stored)}}
}

func putGlobalRow(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, putSystemRow(c, txn.Key(arguments[0].GetText()), row.Row(arguments[1].GetText()))
}

// NewGlobalDeletion returns the call that deletes the row at key.
func NewGlobalDeletion(key txn.Key) InternalCall {
	return InternalCall{"CALL domicile.delete_global_row($1)", []value.Value{value.NewBytea(key)}}
}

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
	var w codec.Writer
	codec.PutList(&w, writes, func(write workspace.Write, w *codec.Writer) {
		w.PutBytes(write.Key)
		w.PutBytes(write.Row)
	})
	return InternalCall{"CALL domicile." + routine + "($1, $2)", []value.Value{value.NewText(id), value.NewBytea(w)}}
}

// NewRowRestore returns the call that makes writes, which are at least one and all in one home.
func NewRowRestore(id string, writes []workspace.Write) InternalCall {
	if writes[0].Key.GetHome() == txn.Global {
		return newRestoreCall("restore_global_rows", id, writes)
	}
	return newRestoreCall("restore_rows", id, writes)
}

// restoreRows checks the ID, so that a delayed duplicate cannot overwrite what clients write after the restore.
func restoreRows(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if c.Catalog.RestoreID != arguments[0].GetText() {
		return value.Null, sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "restore %s is not in progress", arguments[0].GetText())
	}
	r := codec.NewReader([]byte(arguments[1].GetText()))
	for range r.GetCount() {
		if err := putSystemRow(c, txn.DecodeKey(&r), r.GetBytes()); err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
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
