package sql

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// eraseSubject implements domicile.erase.
func eraseSubject(c *eval.Context, arguments []value.Value) (value.Value, error) {
	if arguments[0].IsNull() {
		return value.Null, sqlerr.New(sqlerr.NullValueNotAllowed, "subject_table must not be null")
	}
	schema, name := parser.SplitQualifiedName(arguments[0].GetText())
	home, id := arguments[1], arguments[2]
	if c.IsBeforeVersion3 {
		return value.Null, eraseBeforeVersion3(c, schema, name, home, id)
	}
	erasure := Erasure{SubjectTable: catalog.FormatName(schema, name)}
	var named []catalog.TableSummary
	var ownedRows []table.Partition
	subject, err := c.Catalog.ResolveTable(schema, name)
	if err == nil {
		named = append(named, subject.GetSummary())
		ownedRows, err = table.Erase(c, c.Catalog, subject, home, id)
	} else {
		named, err = resolveDroppedTables(c, erasure.SubjectTable, err)
	}
	if err != nil {
		return value.Null, err
	}
	// Dropped tables of one name may differ in their key types and homes. The arguments must suit one of them.
	var key value.Value
	for _, t := range named {
		if _, key, err = table.ResolveSubject(c, t, home, id); err == nil {
			erasure.reach = newErasureReach(c.Catalog, erasure.SubjectTable, named, key, ownedRows).encode()
			return value.Null, erasure.putPendingRow(c, home, id)
		}
	}
	return value.Null, err
}

// resolveDroppedTables returns the dropped tables that had name at their end, or have it in a backup. It returns
// undefinedErr if there is none, or no backup.
func resolveDroppedTables(c *eval.Context, name string, undefinedErr error) ([]catalog.TableSummary, error) {
	backedUp, hasBackups, err := listBackedUpTables(c, name)
	tables := c.Catalog.ListDroppedTables(name)
	for _, t := range backedUp {
		if t.OriginalID != 0 && c.Catalog.FindTableByIdentity(t.TableIdentity) == nil && !slices.Contains(tables, t) {
			tables = append(tables, t)
		}
	}
	if tables == nil || !hasBackups {
		return nil, cmp.Or(err, undefinedErr)
	}
	return tables, err
}

// listBackedUpTables returns the table that has name in each backup.
func listBackedUpTables(c *eval.Context, name string) (tables []catalog.TableSummary, hasBackups bool, err error) {
	backups, err := catalog.ListBackups(c.Store)
	for _, backup := range backups {
		for _, t := range backup.ListTables() {
			if t.Name == name {
				tables = append(tables, t.TableSummary)
			}
		}
	}
	return tables, len(backups) > 0, err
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
func FormatTableName(t *catalog.Table) string { return catalog.FormatName(t.Schema, t.Name) }
