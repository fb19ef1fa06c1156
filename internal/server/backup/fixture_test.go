package backup

import (
	"context"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/archive/archivetest"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
	"github.com/domicile-db/domicile/internal/tools/audit"
)

var testRegions = []string{"eu"}

// testDatabase runs SQL on an in-memory store.
type testDatabase struct {
	t        *testing.T
	engine   *sql.Engine
	store    *kvtest.Store
	serial   uint64
	captures []*declarationCapture
	// untouchedTable names a table whose rows count as written before every declaration.
	untouchedTable string
}

func newTestDatabase(t *testing.T, scripts ...string) *testDatabase {
	d := &testDatabase{t: t, engine: sql.NewEngine(testRegions), store: kvtest.NewStore(0)}
	d.executeScripts(scripts...)
	return d
}

func (d *testDatabase) getTime() txn.Time {
	return txn.Time(0).Add(time.Duration(d.serial) * time.Hour)
}

func (d *testDatabase) loadCatalog() *catalog.Catalog {
	c, err := d.engine.LoadCatalog(d.store)
	require.NoError(d.t, err)
	return c
}

// executeScripts runs each of scripts as one transaction.
func (d *testDatabase) executeScripts(scripts ...string) {
	for _, script := range scripts {
		d.serial++
		statements, err := parser.Parse(script)
		require.NoError(d.t, err)
		transaction := d.engine.NewTransaction(sql.Environment{
			Now: d.getTime(), Role: principal.Principal{User: "tester", IsUnregistered: true}.Encode(), ReferenceOwner: txn.ID{Origin: 1, Serial: d.serial},
		})
		c := d.loadCatalog()
		d.store.Begin(0)
		for _, statement := range statements {
			prepared, err := d.engine.Prepare(c, statement, nil)
			require.NoError(d.t, err, script)
			call, err := transaction.Bind(prepared, nil)
			require.NoError(d.t, err)
			_, err = transaction.Run(c, d.store, call, sql.Reconnaissance)
			require.NoError(d.t, err, script)
			c = transaction.GetCatalog()
		}
		for _, pending := range d.loadCatalog().ListPendingTables() {
			ctx := &eval.Context{Store: d.store, Catalog: d.loadCatalog(), Mode: eval.Reconnaissance, RegionNames: testRegions, Oracle: &eval.Oracle{}}
			require.NoError(d.t, ddl.CompleteTable(ctx, pending))
		}
	}
}

// writePlaintextBackup deletes the holder rows of d, which no release before format version 4 has, and returns a backup of that
// format. Each personal value of the row with the partition value ID in TABLE is "TABLE-ID".
func (d *testDatabase) writePlaintextBackup() testBackup {
	c := d.loadCatalog()
	var catalogRows, rows []archive.Row
	for key, stored := range d.store.Clone().All() {
		next := archive.Row{Key: key, Row: stored}
		if t := c.GetTable(key.GetRelation()); t != nil {
			id, _ := txn.DecodeIntElement(key.PartitionValue())
			for reference := range stored.IterateReferences() {
				next.Values = next.Values.Append(reference, fmt.Appendf(nil, "%s-%d", t.Name, id))
			}
			rows = append(rows, next)
		} else if key.GetRelation() == catalog.RelationID {
			catalogRows = append(catalogRows, next)
		} else if key.GetRelation() == catalog.HolderRelation {
			require.NoError(d.t, d.store.Put(key, nil))
		}
	}
	directory := archive.Directory{Path: d.t.TempDir(), Region: "eu"}
	header := archive.Header{Name: "test", ID: "id", Lineage: "lineage", Regions: testRegions}
	archivetest.WriteBackup(d.t, directory, header, txn.Seal{Era: 1, Time: d.getTime()}, catalogRows, slices.Collect(slices.Chunk(rows, 4))...)
	return openTestBackup(d.t, directory.Path)
}

// testBackup is the backup "test" in the backup directory at directoryPath.
type testBackup struct {
	*archive.Backup
	t             *testing.T
	directoryPath string
}

func openTestBackup(t *testing.T, directoryPath string) testBackup {
	b, err := archive.Directory{Path: directoryPath, Region: "eu"}.Open("test", "id")
	require.NoError(t, err)
	t.Cleanup(b.Close)
	return testBackup{b, t, directoryPath}
}

func (b testBackup) getPath(elements ...string) string {
	return filepath.Join(b.directoryPath, filepath.Join(elements...))
}

func (b testBackup) copyDirectory() testBackup {
	path := b.t.TempDir()
	require.NoError(b.t, os.CopyFS(path, os.DirFS(b.directoryPath)))
	return openTestBackup(b.t, path)
}

func (b testBackup) listPaths(pattern string) []string {
	paths, err := filepath.Glob(b.getPath(pattern))
	require.NoError(b.t, err)
	return paths
}

func (b testBackup) openRepository() *repository.Repository {
	return repository.Open(b.directoryPath, "", b.Lineage, "cluster")
}

func (b testBackup) newConversion(history legacyHistory) conversion {
	if history.isUncertain == nil {
		history.isUncertain = func(txn.Key) bool { return false }
	}
	return conversion{b.Backup, b.openRepository(), 0, func(context.Context, *catalog.Catalog, txn.Seal) (legacyHistory, error) { return history, nil }}
}

// tryRestore returns the values that a restore of b writes, sorted.
func (b testBackup) tryRestore() (values []string, _ error) {
	a := &Agent{Config: Config{Path: b.directoryPath, GetClusterID: func() string { return "drill" }}}
	source, err := a.openRestoreSource(b.t.Context(), b.Backup, &Request{})
	if err != nil {
		return nil, err
	}
	err = source.visitRows(b.t.Context(), func(txn.Home) bool { return true }, func(found *archive.Row, _ bool) error {
		for _, data := range found.Values.All() {
			values = append(values, string(data))
		}
		return nil
	})
	slices.Sort(values)
	return values, err
}

func (b testBackup) requireRestored(expected ...string) {
	b.t.Helper()
	values, err := b.tryRestore()
	require.NoError(b.t, err)
	require.ElementsMatch(b.t, expected, values)
}

// scanCanaries returns those of canaries that an audit finds in the backup directory.
func (b testBackup) scanCanaries(canaries ...string) (found []string) {
	result, err := audit.Scan([]string{b.directoryPath}, canaries)
	require.NoError(b.t, err)
	for i, paths := range result.Paths {
		if paths != nil {
			found = append(found, canaries[i])
		}
	}
	return found
}
