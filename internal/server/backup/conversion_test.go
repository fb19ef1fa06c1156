package backup

import (
	"context"
	"os"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/archive/archivetest"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

const peopleSchema = `CREATE TABLE people (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
	CREATE TABLE cards (home region, id bigint, person_id bigint, token personal.text, PRIMARY KEY (home, id),
		CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people);
	CREATE TABLE charges (home region, card_id bigint, id bigint, memo personal.text, PRIMARY KEY (home, card_id, id), FOREIGN KEY (home, card_id) REFERENCES cards)`

// peopleRows gives person N the card 10 + N, with one charge.
const peopleRows = `INSERT INTO people SELECT 'eu', i, 'a' FROM generate_series(1, 3) i;
	INSERT INTO cards (home, id, person_id, token) SELECT 'eu', 10 + i, i, 'a' FROM generate_series(1, 3) i;
	INSERT INTO charges SELECT 'eu', 10 + i, 1, 'a' FROM generate_series(1, 3) i`

// listValues returns the values that peopleRows gives to the people with ids.
func listValues(ids ...string) (values []string) {
	for _, id := range ids {
		values = append(values, "people-"+id, "cards-1"+id, "charges-1"+id)
	}
	return values
}

func newLedgerEntry(kind archive.EntryKind, id string, writerRestoredAt txn.Time) archive.Erasure {
	return archive.Erasure{Kind: kind, Position: txn.Position{Era: 2, Time: 100}, WriterRestoredAt: writerRestoredAt, Row: encodeErasureRow(1, id)}
}

// sameTable implements repository.Cluster.
type sameTable struct{}

func (sameTable) ListRelatedSubjects(request holder.Request, _ []repository.Backup) []holder.Subject {
	return []holder.Subject{request.Subject}
}

// recordErasure records an erasure of the last holder that id has in the table tableName of d.
func (b testBackup) recordErasure(d *testDatabase, tableName string, id int64) repository.Outcome {
	c := d.loadCatalog()
	key := txn.NewKey(0, c.FindTable("", tableName).ID).AppendInt(id)
	last, err := c.ReadTarget(key, func(key txn.Key) (row.Row, error) { return d.store.Get(key, 0) })
	require.NoError(b.t, err)
	request := holder.Request{Subject: last.GetSubject(), Last: last, Erased: []holder.Target{last}}
	outcomes, err := b.openRepository().RecordErasures(sameTable{}, []repository.Commit{{ID: string(key), Position: txn.Position{Era: 2}, Request: request}})
	require.NoError(b.t, err)
	return outcomes[0]
}

func (b testBackup) eraseSubject(d *testDatabase, tableName string, id int64) {
	require.Equal(b.t, repository.Outcome{IsRecorded: true}, b.recordErasure(d, tableName, id))
	require.NoError(b.t, b.openRepository().Purge(repository.Share{Count: 1}))
}

func TestConversionAppliesTheErasuresThatMayHaveCommitted(t *testing.T) {
	t.Parallel()
	const restoredAt = 50
	d := newTestDatabase(t, peopleSchema, peopleRows, "INSERT INTO people VALUES ('eu', 4, 'a')")
	b := d.writePlaintextBackup()
	archivetest.WriteLedgerFile(t, b.getPath("test"), []archive.Erasure{
		newLedgerEntry(archive.Committed, "1", 0), newLedgerEntry(archive.Tentative, "4", 0), newLedgerEntry(archive.Tentative, "3", restoredAt),
	})
	b.requireRestored(listValues("2")...)
	history := legacyHistory{restoredAt: restoredAt, pendingErasures: []archive.Erasure{newLedgerEntry(archive.Committed, "2", restoredAt)}}
	require.NoError(t, b.newConversion(history).run(t.Context()))
	b.requireRestored(listValues("3")...)
	require.Equal(t, listValues("3"), b.scanCanaries(listValues("1", "2", "3", "4")...))
}

func TestConversionGivesAnUncertainKeyAHolderOfItsOwn(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, peopleSchema, peopleRows)
	b, uncertainKey := d.writePlaintextBackup(), txn.NewKey(0, d.loadCatalog().FindTable("", "people").ID).AppendInt(1)
	require.NoError(t, b.newConversion(legacyHistory{isUncertain: func(key txn.Key) bool { return string(key) == string(uncertainKey) }}).run(t.Context()))
	restored := b.copyDirectory()
	require.Len(t, b.recordErasure(d, "people", 1).Undecided, 1)
	b.eraseSubject(d, "people", 2)
	b.requireRestored(listValues("1", "3")...)

	// A restored cluster has that holder.
	require.NoError(t, visitRows(t.Context(), restored.Backup, func(txn.Home) bool { return true }, func(found *archive.Row) error {
		if found.Key.GetRelation() != catalog.HolderRelation {
			return nil
		}
		return d.store.Put(found.Key, found.Row)
	}))
	restored.eraseSubject(d, "people", 1)
	restored.requireRestored(listValues("2", "3")...)
}

func TestConversionDeletesTheValuesOfAnIncompleteBackup(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, peopleSchema, peopleRows)
	b := d.writePlaintextBackup()
	require.NoError(t, os.Remove(b.getPath("test", "manifest")))
	require.NotEmpty(t, b.scanCanaries("people-1"))
	v := b.newConversion(legacyHistory{})
	require.NoError(t, v.run(t.Context()))
	require.False(t, isConversionPending(b.Backup, v.repository))
	require.Empty(t, b.scanCanaries(listValues("1", "2", "3")...))
	b.eraseSubject(d, "people", 1)
}

func TestConversionOfACorruptBackupKeepsItsFiles(t *testing.T) {
	t.Parallel()
	b := newTestDatabase(t, peopleSchema, peopleRows).writePlaintextBackup()
	paths, path := b.listPaths("test/*"), b.getPath("test", "rows-0000-000002")
	data, err := os.ReadFile(path)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(path, data[:len(data)-1], 0o600))
	require.ErrorIs(t, b.newConversion(legacyHistory{}).run(t.Context()), archive.ErrCorrupt)
	require.Equal(t, paths, b.listPaths("test/*"))
	require.NoError(t, os.WriteFile(path, data, 0o600))
	require.NoError(t, b.newConversion(legacyHistory{}).run(t.Context()))
	b.requireRestored(listValues("1", "2", "3")...)
}

// stepRecorder copies a backup directory as a kill would leave it: after each change of the repository, and at each check of a context.
type stepRecorder struct {
	context.Context //nolint:containedctx // it is one
	source          testBackup
	mutex           sync.Mutex
	copies          []testBackup
}

func (r *stepRecorder) recordStep(step func() error) error {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	err := step()
	r.copies = append(r.copies, r.source.copyDirectory())
	return err
}

func (r *stepRecorder) Err() error { return r.recordStep(r.Context.Err) }

func (r *stepRecorder) openRepository() *repository.Repository {
	wrapStore := func(name string) repository.Store {
		return recordedStore{repository.Directory(r.source.getPath(name)), r}
	}
	return repository.New(wrapStore("_repository-lineage"), wrapStore("_mirror-lineage"), "cluster")
}

type recordedStore struct {
	repository.Store
	recorder *stepRecorder
}

func (s recordedStore) Create(name string, data []byte) error {
	// The backup's own files may have changed since the previous step.
	if strings.HasPrefix(name, "ledger") {
		_ = s.recorder.Err()
	}
	return s.recorder.recordStep(func() error { return s.Store.Create(name, data) })
}

func (s recordedStore) Delete(directory string, elements []string) error {
	if len(elements) == 0 {
		return nil
	}
	return s.recorder.recordStep(func() error { return s.Store.Delete(directory, elements) })
}

func TestConversionSurvivesAKillAtEachStep(t *testing.T) {
	t.Parallel()
	d := newTestDatabase(t, peopleSchema, peopleRows)
	recorder := &stepRecorder{Context: t.Context(), source: d.writePlaintextBackup()}
	archivetest.WriteLedgerFile(t, recorder.source.getPath("test"), []archive.Erasure{newLedgerEntry(archive.Committed, "1", 0)})
	v := recorder.source.newConversion(legacyHistory{})
	v.repository = recorder.openRepository()
	require.NoError(t, v.run(recorder))
	partlyDeleted := recorder.copies[len(recorder.copies)-1].copyDirectory()
	require.NoError(t, os.Remove(partlyDeleted.getPath("test", "rows-0000-000000")))
	require.Greater(t, len(recorder.copies), 30)

	for _, b := range append(recorder.copies, partlyDeleted) {
		b.requireRestored(listValues("2", "3")...)
		require.True(t, b.IsLegacy(), "purged_at must wait for the plaintext")
		if r := b.openRepository(); r.Refresh() == nil && r.FindBackup(b.ID).Phase != repository.Unknown && b.recordErasure(d, "people", 2).IsRecorded {
			b.requireRestored(listValues("3")...)
		}
		resumed := b.newConversion(legacyHistory{})
		require.NoError(t, resumed.run(t.Context()))
		require.False(t, isConversionPending(b.Backup, resumed.repository))
		b.eraseSubject(d, "people", 2)
		b.requireRestored(listValues("3")...)
		require.Equal(t, listValues("3"), b.scanCanaries(listValues("1", "2", "3")...))
		require.Len(t, b.listPaths("test/rewrite-*"), 3)
	}
}

func TestConcurrentConversionsCommitOnce(t *testing.T) {
	t.Parallel()
	b := newTestDatabase(t, peopleSchema, peopleRows).writePlaintextBackup()
	var nodes sync.WaitGroup
	for range 4 {
		// A node fails if another deletes its files, and then repeats the call.
		nodes.Go(func() { _ = b.newConversion(legacyHistory{}).run(t.Context()) })
	}
	nodes.Wait()
	require.False(t, b.IsLegacy())
	require.Len(t, b.listPaths("test/manifest.*"), 1)
	b.requireRestored(listValues("1", "2", "3")...)
}

type fullStore struct{ repository.Store }

func (s fullStore) Create(name string, data []byte) error {
	if strings.HasPrefix(name, "keys") {
		return syscall.ENOSPC
	}
	return s.Store.Create(name, data)
}

func TestConversionOnAFullVolumeDeletesTheFilesOfInterruptedOnes(t *testing.T) {
	t.Parallel()
	b := newTestDatabase(t, peopleSchema, peopleRows).writePlaintextBackup()
	require.NoError(t, os.WriteFile(b.getPath("test", "rewrite-1-KILLED-000001"), nil, 0o600))
	v := b.newConversion(legacyHistory{})
	v.repository = repository.New(fullStore{repository.Directory(b.getPath("_repository-lineage"))}, repository.Directory(b.getPath("_mirror-lineage")), "cluster")
	require.ErrorIs(t, v.run(t.Context()), syscall.ENOSPC)
	require.Empty(t, b.listPaths("test/rewrite-*"))
	b.requireRestored(listValues("1", "2", "3")...)
}
