package backup

import (
	"maps"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/principal"
)

var modelRegions = []string{"eu"}

// modelDatabase runs SQL on an in-memory store, and applies its erasures to copies of that store as a restore does.
type modelDatabase struct {
	t      *testing.T
	engine *sql.Engine
	store  *kvtest.Store
	// serial numbers the transactions. Each writes at most one personal value, which its serial identifies.
	serial  uint64
	backups []*modelBackup
	log     []string
}

type modelBackup struct {
	subjectGraph
	store             *kvtest.Store
	erasedKeys        map[string]bool
	isRegisteredAgain bool
}

func newModelDatabase(t *testing.T) *modelDatabase {
	return &modelDatabase{t: t, engine: sql.NewEngine(modelRegions), store: kvtest.NewStore(0)}
}

func (d *modelDatabase) getTime() txn.Time {
	return txn.Time(0).Add(time.Duration(d.serial) * time.Hour)
}

func (d *modelDatabase) String() string { return strings.Join(d.log, "\n") }

func (d *modelDatabase) loadCatalog() *catalog.Catalog {
	c, err := d.engine.LoadCatalog(d.store)
	require.NoError(d.t, err)
	return c
}

// executeScript runs script as one transaction.
func (d *modelDatabase) executeScript(script string) error {
	d.serial++
	statements, err := parser.Parse(script)
	require.NoError(d.t, err)
	transaction := d.engine.NewTransaction(sql.Environment{
		Now: d.getTime(), Role: principal.Principal{User: "tester", IsUnregistered: true}.Encode(), ReferenceOwner: txn.ID{Origin: 1, Serial: d.serial},
	})
	c, store := d.loadCatalog(), d.store.Clone()
	store.Begin(0)
	for _, statement := range statements {
		prepared, err := d.engine.Prepare(c, statement, nil)
		if err != nil {
			return err
		}
		call, err := transaction.Bind(prepared, nil)
		require.NoError(d.t, err)
		if _, err := transaction.Run(c, store, call, sql.Reconnaissance); err != nil {
			return err
		}
		c = transaction.GetCatalog()
	}
	d.store, d.log = store, append(d.log, script)
	for _, pending := range d.loadCatalog().ListPendingTables() {
		ctx := &eval.Context{Store: store, Catalog: d.loadCatalog(), Mode: eval.Reconnaissance, RegionNames: modelRegions, Oracle: &eval.Oracle{}}
		require.NoError(d.t, ddl.CompleteTable(ctx, pending))
	}
	d.purgeBackups()
	return nil
}

func (d *modelDatabase) mustExecute(script string) {
	require.NoError(d.t, d.executeScript(script), "%s\n%s", d, script)
}

func (d *modelDatabase) createBackup() {
	d.serial++
	c, name := d.loadCatalog(), string(rune('a'+len(d.backups)))
	stored := catalog.AppendBackupSummary(registration{name: name, id: name}.encode(), d.getTime(), c.ListBackupTables())
	finder := newUnfilledFieldFinder(c)
	for key, found := range d.store.All() {
		finder.observeRow(archive.Row{Key: key, Row: found})
	}
	stored = catalog.AppendUnfilledFields(stored, slices.Collect(maps.Keys(finder.isUnfilled)))
	require.NoError(d.t, d.store.Put(buildRegistrationKey(name), stored))
	d.backups = append(d.backups, &modelBackup{newSubjectGraph(name, c, txn.Seal{Time: d.getTime()}), d.store.Clone(), map[string]bool{}, false})
	d.log = append(d.log, "-- backup "+name)
}

// restoreBackup replaces the database by a successor that has taken over all backups. It lists no lost keys, and
// keeps the erased values as new data.
func (d *modelDatabase) restoreBackup(index int) {
	d.engine, d.store = sql.NewEngine(modelRegions), d.backups[index].store.Clone()
	for i, b := range d.backups {
		name := string(rune('a' + i))
		stored := registration{name: name, id: name, restoredAt: txn.Seal{Time: d.getTime()}}.encode()
		require.NoError(d.t, d.store.Put(buildRegistrationKey(name), catalog.AppendBackupSummary(stored, b.seal.Time, b.catalog.ListBackupTables())))
	}
	d.log = append(d.log, "-- restore "+string(rune('a'+index)))
}

func (d *modelDatabase) purgeBackups() {
	for key, stored := range d.store.Clone().All() {
		if !sql.NewPendingErasureSpan(0).Contains(key) {
			continue
		}
		require.NoError(d.t, d.store.Put(key, nil))
		for _, b := range d.backups {
			keys, links, err := b.translateErasure(archive.Erasure{Row: stored, IsFromSuccessor: b.isRegisteredAgain, WriterRestoredAt: b.seal.Time}, 0, func(key txn.Key) (bool, error) {
				found, err := b.store.Get(key, 0)
				return found != nil, err
			})
			require.NoError(d.t, err)
			for _, key := range keys {
				b.erasedKeys[string(key)] = true
			}
			for _, link := range links {
				b.addedLinks[link.Child] = append(b.addedLinks[link.Child], link)
			}
		}
	}
}

// listValues returns the serials of the personal values in store, and the key of the row of each.
func listValues(c *catalog.Catalog, store *kvtest.Store) map[uint64]txn.Key {
	keys := map[uint64]txn.Key{}
	for key, stored := range store.All() {
		if c.GetTable(key.GetRelation()) != nil {
			for reference := range stored.IterateReferences() {
				keys[reference.Owner.Serial] = key
			}
		}
	}
	return keys
}

// requireErased fails unless the live tables and a restore of each backup lack exactly the values that isErased accepts.
// isErased may return isRemoved to accept either result. liveValues is the result of listValues before the last erasure.
func (d *modelDatabase) requireErased(liveValues map[uint64]txn.Key, isErased func(b *modelBackup, serial uint64, isRemoved bool) bool) {
	remaining := listValues(d.loadCatalog(), d.store)
	for serial := range liveValues {
		require.Equal(d.t, isErased(nil, serial, remaining[serial] == nil), remaining[serial] == nil, "live value %d is erased after\n%s", serial, d)
	}
	for index, b := range d.backups {
		for serial, key := range listValues(b.catalog, b.store) {
			subjects, err := b.listSubjectKeys(key, func(key txn.Key) (row.Row, error) { return b.store.Get(key, 0) })
			require.NoError(d.t, err)
			isRemoved := false
			for _, subject := range subjects {
				isRemoved = isRemoved || b.erasedKeys[string(subject)]
			}
			require.Equal(d.t, isErased(b, serial, isRemoved), isRemoved, "value %d of backup %c is erased after\n%s", serial, 'a'+index, d)
		}
	}
}
