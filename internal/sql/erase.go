package sql

import (
	"cmp"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// eraseSubject implements domicile.erase.
func eraseSubject(c *eval.Context, arguments []value.Value) (value.Value, error) {
	return value.Null, eraseKeyHolder(c, arguments, "")
}

func eraseKeyHolder(c *eval.Context, arguments []value.Value, holder keyHolder) error {
	if arguments[0].IsNull() {
		return sqlerr.New(sqlerr.NullValueNotAllowed, "subject_table must not be null")
	}
	schema, name := parser.SplitQualifiedName(arguments[0].GetText())
	homeName, id := arguments[1], arguments[2]
	if c.IsBeforeVersion3 {
		return eraseBeforeVersion3(c, schema, name, homeName, id)
	}
	erasure := Erasure{SubjectTable: catalog.FormatName(schema, name)}
	var named []catalog.TableSummary
	subject, err := c.Catalog.ResolveTable(schema, name)
	if err == nil {
		named = append(named, subject.GetSummary())
	} else if named, err = resolveDroppedTables(c, erasure.SubjectTable, err); err != nil {
		return err
	}
	home, key, err := resolveAnySubject(c, named, homeName, id)
	if err != nil {
		return err
	}
	// The row replaces that of an earlier call with the same arguments in this transaction.
	erasure.AcknowledgedAt, erasure.SubjectID = c.Now, id.FormatText(time.UTC)
	mergedHolder, earlierRows, err := erasure.mergeEarlierCall(c, home, holder)
	if err != nil {
		return err
	}
	reach, err := resolveReach(c, erasure.SubjectTable, named, home, key, mergedHolder)
	if err != nil {
		return err
	}
	if err := reach.resolveLostKeys(c, named, home, holder); err != nil {
		return err
	}
	if holder == formerHolder && reach.formerBackupTimes == nil {
		return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "no backup has a former holder of subject_id that is not erased")
	} else if holder != formerHolder {
		if reach.OwnedRows, err = eraseRoots(c, subject, reach.roots, home, homeName, id); err != nil {
			return err
		}
	}
	reach.OwnedRows = append(reach.OwnedRows, earlierRows...)
	erasure.reach = reach.encode()
	return erasure.putPendingRow(c, homeName, id)
}

// eraseRoots is table.Erase, unless subject is nil. Its result also has the rows that have left the other tables of roots.
func eraseRoots(c *eval.Context, subject *catalog.Table, roots []table.Partition, home txn.Home, homeName, id value.Value) (rows []table.Partition, err error) {
	if subject != nil {
		if rows, err = table.Erase(c, c.Catalog, subject, homeName, id); err != nil {
			return nil, err
		}
		roots = slices.DeleteFunc(slices.Clone(roots), func(root table.Partition) bool { return root.Table == subject.GetIdentity() })
	}
	formerRows, err := table.ListFormerRows(c, home, roots)
	return append(rows, formerRows...), err
}

// resolveAnySubject is table.ResolveSubject for the first of tables that the arguments suit. Dropped tables of one name may
// differ in their key types and homes.
func resolveAnySubject(c *eval.Context, tables []catalog.TableSummary, homeName, id value.Value) (home txn.Home, key value.Value, err error) {
	for _, t := range tables {
		if home, key, err = table.ResolveSubject(c, t, homeName, id); err == nil {
			break
		}
	}
	return home, key, err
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
