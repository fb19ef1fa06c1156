package backup

import (
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// verifyBackup reads and decrypts every file of b, and counts the values that it lacks although no erasure explains that.
func (a *Agent) verifyBackup(ctx context.Context, j *job, b *archive.Backup) error {
	source, err := a.openRestoreSource(ctx, b, j.request)
	if err != nil {
		return err
	}
	defer source.merge.close()
	j.tentativeErasures, j.isStageCommitted = source.tentativeErasures, source.isStageCommitted
	return source.visitRows(ctx, func(txn.Home) bool { return true }, func(found *archive.Row, isErased bool) error {
		j.rowCount.Add(1)
		if t := source.catalog.GetTable(found.Key.GetRelation()); t != nil && !isErased && found.Row.HasReference() {
			j.countMissingValues(t, found)
		}
		return nil
	})
}

func (j *job) countMissingValues(t *catalog.Table, found *archive.Row) {
	var field row.Field
	for number, rest := 0, found.Row; len(rest) > 0; number++ {
		rest = rest.DecodeNext(&field)
		if field.Tag != row.TagReference {
			continue
		}
		ordinal := slices.IndexFunc(t.Columns, func(column catalog.Column) bool { return column.Field == number })
		data, isFound := found.Values.Find(field.Reference)
		if !personal.IsLost(data) || ordinal < 0 {
			continue
		}
		name := t.Name + "." + t.Columns[ordinal].Name
		index := slices.IndexFunc(j.missingValues, func(missing MissingValues) bool { return missing.Column == name })
		if index < 0 {
			index, j.missingValues = len(j.missingValues), append(j.missingValues, MissingValues{Column: name, IsNotNull: t.Columns[ordinal].IsNotNull})
		}
		if isFound {
			j.missingValues[index].LostCount++
			continue
		}
		j.missingValues[index].Count++
		// An erasure removes all values of a row.
		if len(found.Values) > 0 {
			j.missingValues[index].UnerasedCount++
		}
	}
}
