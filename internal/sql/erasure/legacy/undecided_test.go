package legacy

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/kv/kvtest"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/builtin"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

const createRiders = "CREATE TABLE riders (id int PRIMARY KEY, name personal.text)"

// testDatabase runs each call as a transaction of program version 3.
type testDatabase struct {
	t     *testing.T
	store *kvtest.Store
	now   txn.Time
}

func (d *testDatabase) newContext() *eval.Context {
	c, err := catalog.Load(d.store)
	require.NoError(d.t, err)
	d.now++
	return &eval.Context{
		Store: d.store, Catalog: c, Mode: eval.Replay, RegionNames: []string{"eu"},
		Environment: builtin.Environment{Now: d.now, ProgramVersion: builtin.ProgramVersion3},
	}
}

func (d *testDatabase) executeDefinition(text string) {
	c := d.newContext()
	_, err := ddl.Execute(c, ddl.Request{Text: text, Catalog: c.Catalog, Committed: c.Catalog})
	require.NoError(d.t, err)
}

// registerBackup lists the backup "nightly" of the present catalog.
func (d *testDatabase) registerBackup(id string) {
	registration := row.Row{}.AppendString("nightly").AppendString(id).AppendInt(0).AppendInt(0).AppendInt(0)
	stored := catalog.AppendBackupSummary(registration, d.now, d.newContext().Catalog.ListBackupTables())
	require.NoError(d.t, d.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString("nightly"), stored))
}

func (d *testDatabase) eraseRider(id int, holder keyHolder) {
	require.NoError(d.t, eraseKeyHolder(d.newContext(), []value.Value{value.NewText("riders"), value.NewText("eu"), value.NewInt(int64(id))}, holder, nil))
}

func (d *testDatabase) listPendingKeys() (keys []txn.Key) {
	require.NoError(d.t, d.store.Scan(erasure.NewPendingSpan(0), 0, func(key txn.Key, _ row.Row) (bool, error) {
		keys = append(keys, key)
		return true, nil
	}))
	return keys
}

func (d *testDatabase) reportPurge(keys []txn.Key) {
	var w codec.Writer
	codec.PutList(&w, keys, func(key txn.Key, w *codec.Writer) { w.PutBytes(key) })
	_, err := MarkPurged(d.newContext(), []value.Value{value.NewBytea(w)})
	require.NoError(d.t, err)
}

// newUndecidedDatabase returns a database with erasureCount erasures that are undecided for its backup.
func newUndecidedDatabase(t *testing.T, erasureCount int) *testDatabase {
	d := &testDatabase{t: t, store: kvtest.NewStore(0)}
	d.executeDefinition(createRiders)
	d.registerBackup("first-id")
	for id := range erasureCount {
		d.eraseRider(id, "")
	}
	for _, key := range d.listPendingKeys() {
		stored, err := d.store.Get(key, 0)
		require.NoError(t, err)
		pending := DecodeErasure(stored)
		reach := pending.DecodeReach()
		reach.undecidedBackupIDs = []string{"first-id"}
		pending.reach = reach.encode()
		require.NoError(t, pending.putRow(d.newContext(), 0, erasure.PendingRelation))
	}
	return d
}

func TestUndecidedErasureIgnoresANewBackupOfTheSameName(t *testing.T) {
	d := newUndecidedDatabase(t, 1)
	d.reportPurge(d.listPendingKeys())
	require.Len(t, d.listPendingKeys(), 1)
	d.registerBackup("second-id")
	d.reportPurge(d.listPendingKeys())
	require.Empty(t, d.listPendingKeys())
}

func TestPurgeReportDecidesErasuresWithoutAScan(t *testing.T) {
	const erasureCount = 5
	d := newUndecidedDatabase(t, erasureCount)
	for id := range erasureCount - 1 {
		d.eraseRider(id, currentHolder)
	}
	keys := d.listPendingKeys()
	d.store.IsRecording = true
	d.reportPurge(keys)
	require.NotEmpty(t, d.store.Accesses)
	for _, access := range d.store.Accesses {
		require.False(t, bytes.Equal(access.Span.Start, erasure.NewPendingSpan(0).Start))
	}
	require.Len(t, d.listPendingKeys(), 1)
}

func TestErasureInARecreatedTableDecidesAnUndecidedOne(t *testing.T) {
	d := newUndecidedDatabase(t, 1)
	d.executeDefinition("DROP TABLE riders")
	d.registerBackup("first-id")
	d.executeDefinition(createRiders)
	d.eraseRider(0, bothHolders)
	d.reportPurge(d.listPendingKeys())
	require.Empty(t, d.listPendingKeys())
}
