package sql

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// erasedKeyCollector is a kv.Store that collects the starts of the erased spans.
type erasedKeyCollector struct {
	kv.Store
	keys []txn.Key
}

// Erase implements kv.Store.
func (s *erasedKeyCollector) Erase(span txn.Span) error {
	s.keys = append(s.keys, slices.Clone(span.Start))
	return s.Store.Erase(span)
}

// eraseSubject implements domicile.erase.
func eraseSubject(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "subject_table must not be null")
	}
	schema, name := parser.SplitQualifiedName(arguments[0].GetText())
	subject, err := c.Catalog.ResolveTable(schema, name)
	if err != nil && !c.IsVersion1 {
		return value.Null, eraseFromDroppedTable(c, formatRoutineName(schema, name), arguments[1], arguments[2], err)
	} else if err != nil {
		return value.Null, err
	}
	collector := &erasedKeyCollector{Store: c.Store}
	c.Store = collector
	defer func() { c.Store = collector.Store }()
	if err := table.Erase(c, c.Catalog, subject, arguments[1], arguments[2]); err != nil {
		return value.Null, err
	}
	reached := slices.DeleteFunc(collector.keys, func(key txn.Key) bool { return c.Catalog.GetTable(key.GetRelation()) == nil })
	erasure := Erasure{SubjectTable: FormatTableName(subject), reach: encodeReach(c.Catalog, subject, reached)}
	return value.Null, erasure.putPendingRow(c, arguments[1], arguments[2])
}

// eraseFromDroppedTable erases a subject that only backups hold. It returns undefinedErr unless one of them has the table.
func eraseFromDroppedTable(c *eval.Context, name string, home, id value.Value, undefinedErr error) error {
	isBackedUp := false
	err := c.Store.Scan(txn.NewPrefixSpan(txn.NewKey(txn.Global, BackupRelation)), 0, func(_ txn.Key, stored row.Row) (bool, error) {
		var field row.Field
		for number := 0; len(stored) > 0 && !isBackedUp; number++ {
			stored = stored.DecodeNext(&field)
			isBackedUp = number >= FirstBackupTableField && string(field.Bytes) == name
		}
		return !isBackedUp, nil
	})
	switch {
	case err != nil || !isBackedUp:
		return cmp.Or(err, undefinedErr)
	case home.IsNull() || id.IsNull():
		return sqlerr.New(sqlerr.NullValueNotAllowed, "subject_home and subject_id must not be null")
	}
	return Erasure{SubjectTable: name}.putPendingRow(c, home, id)
}

// putPendingRow lists an erasure that has succeeded. Home world holds no personal value and has no gateway.
func (e Erasure) putPendingRow(c *eval.Context, homeName, id value.Value) error {
	home, exists := c.LookupHome(homeName.GetText())
	if !exists {
		return sqlerr.New(sqlerr.InvalidParameterValue, `subject_home "%s" is not a region`, homeName)
	} else if home == c.GetWorld() {
		return nil
	}
	e.AcknowledgedAt, e.SubjectID = c.Now, id.FormatText(time.UTC)
	return e.putRow(c, home, pendingErasureRelation)
}

// FormatTableName returns the name of t as Erasure.SubjectTable has it.
func FormatTableName(t *catalog.Table) string { return formatRoutineName(t.Schema, t.Name) }
