package legacy

import (
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// BackedUpRow is a row of a backup, whose key has that backup's ID of Table.
type BackedUpRow struct {
	Table catalog.TableIdentity
	Key   txn.Key
	Row   row.Row
}

// EncodeBackedUpRows returns the argument of EraseRestoredValues.
func EncodeBackedUpRows(rows []BackedUpRow) value.Value {
	var w codec.Writer
	codec.PutList(&w, rows, func(backedUp BackedUpRow, w *codec.Writer) {
		var references row.Row
		for reference := range backedUp.Row.IterateReferences() {
			references = references.AppendReference(reference)
		}
		encodeIdentity(backedUp.Table, w)
		w.PutBytes(backedUp.Key)
		w.PutBytes(references)
	})
	return value.NewBytea(w)
}

// EraseRestoredValues implements domicile.erase_restored_values.
func EraseRestoredValues(c *eval.Context, arguments []value.Value) (value.Value, error) {
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return value.Null, err
	}
	// The earlier cluster has applied the erasure to its own backups, so the pending rows apply only to this cluster's.
	reach := ErasureReach{holder: currentHolder}
	for _, backup := range backups {
		if backup.IsInherited {
			reach.formerBackupTimes = append(reach.formerBackupTimes, backup.StartedAt)
		}
	}
	for _, event := range c.Catalog.GetHistory() {
		if event.Kind == catalog.BackupRestored {
			reach.keyLosses = append(reach.keyLosses, catalog.RestorePoint{RestoredAt: event.Time, BackupTime: event.BackupTimes[0]})
		}
	}
	r := codec.NewReader([]byte(arguments[0].GetText()))
	for range r.GetCount() {
		t, key, references := c.Catalog.FindTableByIdentity(decodeIdentity(&r)), txn.DecodeKey(&r), r.GetBytes()
		if t == nil {
			continue
		}
		if reach.id, err = table.EraseReferences(c, t, key, references); err == nil && !reach.id.IsNull() {
			reach.roots = []Partition{{Table: t.GetIdentity(), Value: string(key.PartitionValue())}}
			err = newErasure(t.GetSummary().Name, reach.encode()).putPendingRow(c, value.NewText(c.GetHomeName(key.GetHome())), reach.id)
		}
		if err != nil {
			return value.Null, err
		}
	}
	return value.Null, nil
}
