package catalog

import (
	"encoding/json"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// BackupRelation is the relation of home txn.Global that lists the backups which the cluster purges. A row starts with the
// backup's name, and ends with a BackupSummary. Package backup defines the fields in between.
const BackupRelation txn.RelationID = 34

// BackupSummaryField is the first field of the summary.
const BackupSummaryField = 5

// BackupSummary is what transactions know of a backup.
type BackupSummary struct {
	Name string
	// StartedAt is no later than the backup's position, and equals its time if the backup is inherited. It is 0 if the row predates program version 3.
	StartedAt txn.Time
	// tables is one field of JSON, or a field for each table's name if StartedAt is 0.
	tables row.Row
}

// BackupTable is a table of a backup.
type BackupTable struct {
	TableSummary
	FieldCount        int
	HasPersonalColumn bool `json:",omitempty"`
}

// ListBackupTables returns the tables of a backup that has the catalog c.
func (c *Catalog) ListBackupTables() (tables []BackupTable) {
	for _, t := range c.sortedTables {
		tables = append(tables, BackupTable{t.GetSummary(), t.FieldCount, t.HasPersonalColumn()})
	}
	return tables
}

// AppendBackupSummary completes a row of BackupRelation.
func AppendBackupSummary(stored row.Row, startedAt txn.Time, tables []BackupTable) row.Row {
	return stored.AppendInt(int64(startedAt)).AppendString(string(encodeDefinition(tables)))
}

// ListBackups returns the summaries in store.
func ListBackups(store kv.Store) (backups []BackupSummary, err error) {
	err = store.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, BackupRelation)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		backups = append(backups, DecodeBackupSummary(stored))
		return true, nil
	})
	return backups, err
}

// SelectBackupNames returns the names of the inherited backups whose positions are at times.
func SelectBackupNames(backups []BackupSummary, times []txn.Time) (names []string) {
	for _, backup := range backups {
		if slices.Contains(times, backup.StartedAt) {
			names = append(names, backup.Name)
		}
	}
	return names
}

// DecodeBackupSummary decodes a row of BackupRelation.
func DecodeBackupSummary(stored row.Row) BackupSummary {
	var field row.Field
	stored.DecodeNext(&field)
	summary := BackupSummary{Name: string(field.Bytes), tables: stored}
	for range BackupSummaryField {
		summary.tables = summary.tables.DecodeNext(&field)
	}
	if rest := summary.tables.DecodeNext(&field); field.Tag == row.TagInt {
		summary.StartedAt, summary.tables = txn.Time(field.Int), rest
	}
	return summary
}

// ListTables returns the tables of b. They have only a Name if b.StartedAt is 0.
func (b BackupSummary) ListTables() (tables []BackupTable) {
	var field row.Field
	for rest := b.tables; len(rest) > 0; {
		if rest = rest.DecodeNext(&field); b.StartedAt == 0 {
			tables = append(tables, BackupTable{TableSummary: TableSummary{Name: string(field.Bytes)}})
		} else {
			_ = json.Unmarshal(field.Bytes, &tables) // AppendBackupSummary has encoded it
		}
	}
	return tables
}
