package sql

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
)

const (
	holderColumns = " (id int PRIMARY KEY, name personal.text)"
	deleteRider   = "DELETE FROM riders WHERE id = 1"
	insertRider   = "INSERT INTO riders VALUES (1)"
)

// newHolderDatabase returns a database with rider 1, who has trip 1 and card 7.
func newHolderDatabase(t testing.TB) *testDatabase {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE riders" + holderColumns + `;
		CREATE TABLE trips (rider_id int REFERENCES riders ON DELETE CASCADE, id int, pickup personal.text, PRIMARY KEY (rider_id, id));
		CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT c_data_subject REFERENCES riders ON DELETE CASCADE, token personal.text)`)
	d.mustExecute("INSERT INTO riders VALUES (1, 'canary-name'); INSERT INTO trips VALUES (1, 1, 'canary-pickup'); INSERT INTO cards VALUES (7, 1, 'canary-token')")
	return d
}

// readTarget returns the target under which a backup would store the rows of tableName with id.
func (d *testDatabase) readTarget(tableName string, id int64) holder.Target {
	c := d.loadCatalog()
	target, err := c.ReadTarget(txn.NewKey(0, c.FindTable("", tableName).ID).AppendInt(id), func(key txn.Key) (row.Row, error) { return d.store.Get(key, 0) })
	require.NoError(d.t, err)
	return target
}

func (d *testDatabase) listHolderRows() (rows []workspace.Write) {
	require.NoError(d.t, d.store.Scan(txn.NewPrefixSpan(txn.NewKey(0, catalog.HolderRelation)), 0, func(key txn.Key, stored row.Row) (bool, error) {
		rows = append(rows, workspace.Write{Key: key, Row: stored})
		return true, nil
	}))
	return rows
}

// takeRequests deletes the pending erasures, and returns their requests.
func (d *testDatabase) takeRequests() (requests []holder.Request) {
	for _, key := range d.listKeys(erasure.NewPendingSpan(0)) {
		stored, err := d.store.Get(key, 0)
		require.NoError(d.t, err)
		require.NoError(d.t, d.store.Put(key, nil))
		requests = append(requests, erasure.DecodeRow(stored).Requests...)
	}
	return requests
}

// requestErasure returns the request of one call of domicile.erase, or of domicile.erase_reused_key if answer is not "".
func (d *testDatabase) requestErasure(tableName, answer string) holder.Request {
	if answer == "" {
		d.mustExecute(fmt.Sprintf("CALL domicile.erase('%s', 'eu', 1)", tableName))
	} else {
		d.mustExecute(fmt.Sprintf("CALL domicile.erase_reused_key('%s', 'eu', 1, '%s')", tableName, answer))
	}
	requests := d.takeRequests()
	require.Len(d.t, requests, 1)
	return requests[0]
}

func TestOnlyAnotherTransactionsInsertionChangesTheHolder(t *testing.T) {
	const createBlock = "CREATE PROCEDURE run(flag boolean) LANGUAGE plpgsql AS $$ BEGIN %s; END $$"
	const rolledBack = "BEGIN %s; RAISE 'undo'; EXCEPTION WHEN raise_exception THEN END; "
	for _, testCase := range []struct {
		transactions []string
		isSameHolder bool
	}{
		{[]string{"UPDATE riders SET name = 'canary-new'"}, true},
		{[]string{insertRider + " ON CONFLICT (id) DO UPDATE SET name = NULL", insertRider + " ON CONFLICT DO NOTHING"}, true},
		{[]string{deleteRider}, true},
		{[]string{deleteRider + ";" + insertRider}, true},
		{[]string{"TRUNCATE riders CASCADE", "ALTER TABLE riders RENAME id TO number"}, true},
		{[]string{deleteRider, fmt.Sprintf(createBlock, fmt.Sprintf(rolledBack, insertRider)+"NULL"), "CALL run(false)"}, true},
		{[]string{deleteRider, insertRider}, false},
		{[]string{deleteRider, insertRider + " ON CONFLICT (id) DO UPDATE SET name = NULL"}, false},
		{[]string{deleteRider, insertRider + ";" + deleteRider + ";" + insertRider}, false},
		{[]string{"TRUNCATE riders CASCADE", insertRider}, false},
		{[]string{deleteRider, fmt.Sprintf(createBlock, fmt.Sprintf(rolledBack, insertRider+";"+deleteRider)+insertRider), "CALL run(false)"}, false},
		{[]string{deleteRider, fmt.Sprintf(createBlock, "IF flag THEN "+insertRider+";"+deleteRider+"; END IF; "+insertRider), "CALL run(false)"}, false},
		{[]string{"DROP TABLE trips, cards", "ALTER TABLE riders DROP name", "TRUNCATE riders", insertRider}, false},
	} {
		d := newHolderDatabase(t)
		first := d.readTarget("riders", 1)
		for _, script := range testCase.transactions {
			d.mustExecute(script)
		}
		last := d.readTarget("riders", 1)
		assert.Equal(t, testCase.isSameHolder, first == last, testCase.transactions)
		assert.Equal(t, []holder.Target{last}, d.requestErasure("riders", "").Erased, testCase.transactions)
	}
}

func TestOnlySubjectsAndOwnedRowsHaveHolderRows(t *testing.T) {
	d := newHolderDatabase(t)
	d.mustExecute("CREATE TABLE cities (id int PRIMARY KEY); CREATE TABLE guests (id uuid PRIMARY KEY, name personal.text)")
	d.mustExecute("INSERT INTO cities VALUES (1); INSERT INTO guests VALUES (gen_random_uuid())")
	require.Len(t, d.listHolderRows(), 2)
	require.Equal(t, d.readTarget("riders", 1).Holder, d.readTarget("trips", 1).Holder)
	require.NotEqual(t, d.readTarget("riders", 1), d.readTarget("trips", 1))

	card := d.readTarget("cards", 7)
	d.mustExecute("UPDATE cards SET id = 8")
	require.NotZero(t, d.readTarget("cards", 8).Holder.Insertion)
	d.mustExecute("UPDATE cards SET id = 7")
	require.NotEqual(t, card, d.readTarget("cards", 7))
}

func TestDeletionTouchesNoSystemRow(t *testing.T) {
	d := newHolderDatabase(t)
	d.registerBackup("first", "id")
	store, _, err := d.replayRun(d.startTransaction(deleteRider, Reconnaissance))
	require.NoError(t, err)
	require.NotEmpty(t, store.Accesses)
	for _, access := range store.Accesses {
		require.GreaterOrEqual(t, access.Span.Start.GetRelation(), catalog.FirstRelationID)
	}
}

func TestSubjectOfVersion3IsTheLastHolderUntilItsDeletion(t *testing.T) {
	d := newTestDatabase(t)
	d.mustReplayAsVersion3("CREATE TABLE riders" + holderColumns)
	d.mustReplayAsVersion3(insertRider)
	require.Empty(t, d.listHolderRows())
	require.Equal(t, d.readTarget("riders", 1), d.requestErasure("riders", "").Last)
	d.mustExecute(deleteRider)
	require.Zero(t, d.requestErasure("riders", "").Last)
}

func TestTableThatBecomesASubjectTableGetsNewHolders(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY)")
	d.mustExecute(insertRider)
	unrecorded := d.readTarget("riders", 1)
	d.mustExecute("CREATE TABLE profiles (id int PRIMARY KEY REFERENCES riders, name personal.text)")
	d.mustExecute("INSERT INTO profiles VALUES (1); INSERT INTO riders VALUES (2)")
	require.NotEqual(t, unrecorded, d.readTarget("riders", 1))
	require.Len(t, d.listHolderRows(), 1)

	d.registerBackup("first", "id")
	profile := d.readTarget("profiles", 1)
	d.mustExecute("DROP TABLE profiles")
	require.Equal(t, profile, d.requestErasure("profiles", "").Last)
	require.Equal(t, profile.Holder, d.requestErasure("riders", "").Last.Holder)
}

func TestSweepKeepsLiveAndNewerHolders(t *testing.T) {
	d := newHolderDatabase(t)
	d.mustExecute("INSERT INTO riders VALUES (2), (3)")
	d.mustExecute("DELETE FROM riders WHERE id > 1")
	sweep := NewHolderSweep(d.listHolderRows())
	d.mustExecute("INSERT INTO riders VALUES (3); DELETE FROM riders WHERE id = 3")
	require.Equal(t, "CALL", d.executeInternal(sweep))
	require.Len(t, d.listHolderRows(), 3)
	require.Zero(t, d.readTarget("riders", 2).Holder.Insertion)

	d.mustExecute("DROP TABLE riders, trips, cards")
	require.Equal(t, "CALL", d.executeInternal(NewHolderSweep(d.listHolderRows())))
	require.Empty(t, d.listHolderRows())
}

// BenchmarkSubjectInsertion replays the insertion of 100 rows, with and without holder rows.
func BenchmarkSubjectInsertion(b *testing.B) {
	for _, nameType := range []string{"text", "personal.text"} {
		b.Run(nameType, func(b *testing.B) {
			d := newTestDatabase(b)
			d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name " + nameType + ")")
			run, c := d.startTransaction("INSERT INTO riders SELECT id FROM generate_series(1, 100) id", Reconnaissance), d.loadCatalog()
			recorder := workspace.NewRecorder(d.store, d.home, txn.ID{})
			run.Restart()
			_, err := run.Run(c, recorder, run.calls[0], Reconnaissance)
			require.NoError(b, err)
			record := txn.Record{Footprint: recorder.GetAccesses().BuildFootprint(), Program: run.EncodeProgram(run.calls)}
			inputs, replay := workspace.Inputs{Keys: make([]workspace.KeyInput, len(record.Footprint.Keys))}, workspace.Replay{}
			for b.Loop() {
				replay.Reset(&record, &inputs, d.store)
				_, isCommit, err := d.replica.Replay(c, &replay, record.Program, false)
				require.True(b, isCommit, err)
			}
			b.ReportMetric(float64(record.MeasureMaxLength()), "record-bytes")
		})
	}
}
