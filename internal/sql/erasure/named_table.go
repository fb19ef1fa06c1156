package erasure

import (
	"cmp"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// ResolveNamedTable is table.ResolveSubject for the table with the given name, or else for the last dropped one that the
// arguments suit. Dropped tables of one name may differ in their key types and homes.
func ResolveNamedTable(c *eval.Context, schema, name string, homeName, id value.Value) (named catalog.TableSummary, home txn.Home, key value.Value, err error) {
	var tables []catalog.TableSummary
	if live, undefinedErr := c.Catalog.ResolveTable(schema, name); undefinedErr == nil {
		tables = append(tables, live.GetSummary())
	} else {
		tables, err = resolveDroppedTables(c, catalog.FormatName(schema, name), undefinedErr)
	}
	for _, named = range tables {
		if home, key, err = table.ResolveSubject(c, named, homeName, id); err == nil {
			break
		}
	}
	return named, home, key, err
}

// listReplacedTablesWithKey returns the tables that are related to named and that arguments suit, since only holder.Both selects
// their holders when named cannot have the key. It returns keyErr for another answer, or if there is none.
func listReplacedTablesWithKey(c *eval.Context, named catalog.TableSummary, answer holder.Answer, arguments []value.Value, keyErr error) (tables []catalog.TableSummary, _ error) {
	if answer != holder.Both || c.ClusterVersion < 5 {
		return nil, keyErr
	}
	backups, err := catalog.ListBackups(c.Store)
	if err != nil {
		return nil, err
	}
	for _, t := range append(listRelatedTables(c.Catalog, named, listBackupTables(c.Catalog, backups)), listLivePredecessors(c.Catalog, named, backups)...) {
		if _, _, err := table.ResolveSubject(c, t, arguments[1], arguments[2]); err == nil {
			tables = catalog.AppendNewSummary(tables, t)
		}
	}
	if tables == nil {
		return nil, keyErr
	}
	return tables, nil
}

// resolveDroppedTables returns the dropped tables that had name at their end, or have it in a backup. It returns
// undefinedErr if there is none, or no backup.
func resolveDroppedTables(c *eval.Context, name string, undefinedErr error) ([]catalog.TableSummary, error) {
	backedUp, hasBackups, err := ListBackedUpTables(c, func(t catalog.TableSummary) bool { return t.HasName(name) })
	tables := c.Catalog.ListDroppedTables(name)
	for _, t := range backedUp {
		if t.OriginalID != 0 && c.Catalog.FindTableByIdentity(t.TableIdentity) == nil {
			tables = catalog.AppendNewSummary(tables, t)
		}
	}
	if err != nil || tables == nil || !hasBackups {
		return nil, cmp.Or(err, undefinedErr)
	}
	return tables, nil
}

// ListBackedUpTables returns the tables of each backup that isSelected accepts.
func ListBackedUpTables(c *eval.Context, isSelected func(catalog.TableSummary) bool) (tables []catalog.TableSummary, hasBackups bool, err error) {
	backups, err := catalog.ListBackups(c.Store)
	for _, backup := range backups {
		for _, t := range backup.ListTables() {
			if isSelected(t.TableSummary) {
				tables = append(tables, t.TableSummary)
			}
		}
	}
	return tables, len(backups) > 0, err
}
