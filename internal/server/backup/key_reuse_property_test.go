package backup

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

const createReusedTables = `CREATE TABLE riders (id int PRIMARY KEY, name personal.text);
	CREATE TABLE notes (rider_id int REFERENCES riders ON DELETE CASCADE, id int, body personal.text, PRIMARY KEY (rider_id, id));
	CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT c_data_subject REFERENCES riders ON DELETE CASCADE, token personal.text)`

// modelPerson is the holder with the given number, counted from 1, of a key.
type modelPerson struct{ key, number int }

// keyReuseModel gives the keys of "riders" to new persons at random, and answers each 55000 truthfully.
type keyReuseModel struct {
	*modelDatabase
	random       *rand.Rand
	holderCounts map[int]int
	// isLive lacks a key whose last holder has left with its whole table.
	isLive     map[int]bool
	persons    map[uint64]modelPerson
	isErased   map[uint64]bool
	wasEmptied bool
}

func (m *keyReuseModel) writeValue(key int, format string) {
	m.mustExecute(fmt.Sprintf(format, key, m.serial+1))
	m.persons[m.serial] = modelPerson{key, m.holderCounts[key]}
}

// eraseHolder erases the holder of key with the given number, or all if that is 0.
func (m *keyReuseModel) eraseHolder(key, number int) {
	liveValues := listValues(m.loadCatalog(), m.store)
	isSubject := func(serial uint64) bool {
		return m.persons[serial].key == key && (number == 0 || m.persons[serial].number == number)
	}
	var backupNames []string
	for _, b := range m.backups {
		for serial := range listValues(b.catalog, b.store) {
			if isSubject(serial) && !m.isErased[serial] {
				backupNames = append(backupNames, b.backupID)
			}
		}
	}
	answerHolder := func(holder string) error {
		return m.executeScript(fmt.Sprintf("CALL domicile.erase_reused_key('riders', 'eu', %d, '%s')", key, holder))
	}
	var err error
	switch {
	case number == 0:
		require.NoError(m.t, answerHolder("both"))
	case number >= m.holderCounts[key]:
		if err = m.executeScript(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", key)); err != nil {
			require.True(m.t, m.holderCounts[key] > 1 || m.wasEmptied, "a key with one holder is refused after\n%s", m)
			err = answerHolder("current")
			_, isRecorded := m.isLive[key]
			require.False(m.t, err != nil && isRecorded, "%v for a known last holder after\n%s", err, m)
		}
	case backupNames == nil:
		return
	default:
		err = answerHolder("former")
		require.True(m.t, err == nil || m.holderCounts[key] > 2 || m.wasEmptied, "%v for the only former holder after\n%s", err, m)
	}
	if err != nil {
		require.True(m.t, sqlerr.HasCode(err, sqlerr.ObjectNotInPrerequisiteState), "%v after\n%s", err, m)
		require.NoError(m.t, answerHolder("backups:"+strings.Join(backupNames, ",")), "%s", m)
	}
	for serial := range m.persons {
		m.isErased[serial] = m.isErased[serial] || isSubject(serial)
	}
	m.requireErased(liveValues, func(_ *modelBackup, serial uint64, _ bool) bool { return m.isErased[serial] })
}

func (m *keyReuseModel) runStep() {
	key := m.random.IntN(2)
	isLive := m.isLive[key]
	switch choice := m.random.IntN(16); {
	case choice < 3:
		m.createBackup()
	case choice < 6:
		lastNumber := max(m.holderCounts[key], 1)
		m.eraseHolder(key, []int{lastNumber, lastNumber, 1 + m.random.IntN(lastNumber), 0}[m.random.IntN(4)])
	case choice == 6:
		m.mustExecute([]string{"TRUNCATE riders CASCADE", "DROP TABLE cards, notes, riders;" + createReusedTables}[m.random.IntN(2)])
		clear(m.isLive)
		m.wasEmptied = true
	case !isLive:
		m.holderCounts[key]++
		m.writeValue(key, "INSERT INTO riders VALUES (%d, 'value %d')")
		m.isLive[key] = true
	case choice < 11:
		m.mustExecute(fmt.Sprintf("DELETE FROM riders WHERE id = %d", key))
		m.isLive[key] = false
	default:
		m.writeValue(key, []string{
			"INSERT INTO notes VALUES (%d, %d, 'note')", "INSERT INTO cards (rider_id, id, token) VALUES (%d, %d, 'token')",
			"UPDATE riders SET name = 'value %[2]d' WHERE id = %[1]d", "DELETE FROM riders WHERE id = %d; INSERT INTO riders VALUES (%[1]d, 'value %d')",
		}[m.random.IntN(4)])
	}
}

func TestErasureRemovesExactlyItsSubjectAfterRandomReuseOfKeys(t *testing.T) {
	t.Parallel()
	for seed := range uint64(500) {
		m := &keyReuseModel{
			modelDatabase: newModelDatabase(t), random: rand.New(rand.NewPCG(seed, 0)),
			holderCounts: map[int]int{}, isLive: map[int]bool{}, persons: map[uint64]modelPerson{}, isErased: map[uint64]bool{},
		}
		m.log = append(m.log, fmt.Sprintf("-- seed %d", seed))
		m.mustExecute(createReusedTables)
		for range 10 + seed%50 {
			m.runStep()
		}
	}
}

func TestSweepKeepsTheDeletionsThatFollowABackup(t *testing.T) {
	d := newModelDatabase(t)
	d.mustExecute(createReusedTables)
	for key := range 3 {
		d.mustExecute(fmt.Sprintf("INSERT INTO riders VALUES (%d, 'name')", key))
		d.createBackup()
		d.mustExecute("DELETE FROM riders")
	}
	require.NoError(t, d.store.Put(buildRegistrationKey("a"), nil))
	for start := txn.NewKey(0, table.KeyReleaseRelation); start != nil; {
		var err error
		start, err = table.DeleteObsoleteKeyReleases(&eval.Context{Store: d.store, Catalog: d.loadCatalog(), Mode: eval.Reconnaissance}, start, 2)
		require.NoError(t, err)
	}
	rowCount := 0
	for key, stored := range d.store.All() {
		if table.IsKeyDeletion(key, stored) {
			rowCount++
		}
	}
	require.Equal(t, 2, rowCount)
	d.mustExecute("INSERT INTO riders (id) VALUES (0), (1)")
	d.mustExecute("CALL domicile.erase('riders', 'eu', 0)")
	d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
}

func TestReuseOfAKeyOutlivesItsTable(t *testing.T) {
	const columns = "(id int PRIMARY KEY, name personal.text)"
	for _, script := range []string{
		"TRUNCATE riders", "DROP TABLE riders", "DROP TABLE riders; CREATE TABLE riders " + columns,
		"INSERT INTO copies SELECT id FROM riders\nDROP TABLE riders; ALTER TABLE copies RENAME TO riders",
	} {
		d := newModelDatabase(t)
		d.mustExecute("CREATE TABLE riders " + columns + "; CREATE TABLE copies " + columns)
		d.mustExecute("INSERT INTO riders VALUES (1, 'first')")
		d.createBackup()
		d.mustExecute("DELETE FROM riders")
		d.mustExecute("INSERT INTO riders VALUES (1, 'second')")
		for transaction := range strings.Lines(script) {
			d.mustExecute(transaction)
		}
		d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
		d.mustExecute("CALL domicile.erase('riders', 'eu', 2)")
	}
}

func TestAnswersOfOneTransactionSpareTheUnlistedHolder(t *testing.T) {
	for _, holders := range [][]any{{"current", "backups:b", "backups:c"}, {"backups:b", "backups:c", "current"}} {
		d := newModelDatabase(t)
		d.mustExecute(createReusedTables)
		for range 4 {
			d.mustExecute("DELETE FROM riders")
			d.mustExecute("INSERT INTO riders VALUES (1, 'name')")
			d.createBackup()
		}
		const answer = "CALL domicile.erase_reused_key('riders', 'eu', 1, '%s');"
		d.requireRefusal(fmt.Sprintf(answer, "former"))
		require.True(t, sqlerr.HasCode(d.executeScript(fmt.Sprintf(answer, "backups:b,absent")), sqlerr.InvalidParameterValue))
		liveValues := listValues(d.loadCatalog(), d.store)
		d.mustExecute(fmt.Sprintf(strings.Repeat(answer, len(holders)), holders...))
		d.requireErased(liveValues, func(b *modelBackup, _ uint64, _ bool) bool { return b != d.backups[0] })
	}
}

func TestLargeDeletionRecordsItsKeysInFewRows(t *testing.T) {
	const rowCount = 30_000
	d := newModelDatabase(t)
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name personal.text)")
	d.mustExecute(fmt.Sprintf("INSERT INTO riders SELECT generate_series(1, %d)", rowCount))
	d.createBackup()
	d.mustExecute("DELETE FROM riders WHERE id <> 29000; INSERT INTO riders VALUES (1), (29001), (29002); DELETE FROM riders WHERE id = 29002")
	d.mustExecute("INSERT INTO riders VALUES (2), (29002), (29003)")
	recordCount, deleted, riders := 0, table.DeletedKeySet{}, d.loadCatalog().FindTable("", "riders")
	for key, stored := range d.store.All() {
		if table.IsKeyDeletion(key, stored) {
			recordCount++
			deleted.AddRow(riders.GetIdentity(), key, stored)
		}
	}
	require.Less(t, recordCount, rowCount*2/3)
	for id, isReused := range map[int64]bool{1: false, 2: true, 29000: false, 29001: false, 29002: true, 29003: true} {
		require.Equal(t, isReused, deleted.ContainsKey(txn.NewKey(0, riders.ID).AppendInt(id)), "key %d", id)
		require.Equal(t, isReused, d.executeScript(fmt.Sprintf("CALL domicile.erase('riders', 'eu', %d)", id)) != nil, "key %d", id)
	}
}

func TestDeletionsOfAKeyCountInTheOrderOfTheirCommits(t *testing.T) {
	d := newModelDatabase(t)
	d.mustExecute(createReusedTables)
	d.mustExecute("INSERT INTO riders VALUES (1, 'first')")
	d.createBackup()
	earlySerial := d.serial
	d.serial++
	d.mustExecute("DELETE FROM riders")
	d.mustExecute("INSERT INTO riders VALUES (1, 'second')")
	d.createBackup()
	lastSerial := d.serial
	d.serial = earlySerial
	d.mustExecute("DELETE FROM riders")
	d.serial = lastSerial
	d.mustExecute("INSERT INTO riders VALUES (1, 'third')")
	liveValues := listValues(d.loadCatalog(), d.store)
	d.requireRefusal("CALL domicile.erase_reused_key('riders', 'eu', 1, 'former')")
	d.mustExecute("CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	d.requireErased(liveValues, func(b *modelBackup, _ uint64, _ bool) bool { return b == nil })
}

func TestDeletionFollowsAnInheritedBackupThatItOverlapped(t *testing.T) {
	d := newModelDatabase(t)
	d.mustExecute(createReusedTables)
	d.mustExecute("INSERT INTO riders VALUES (1, 'first')")
	d.createBackup()
	d.mustExecute("DELETE FROM riders")
	d.backups[0].seal.Time = d.getTime() + 1
	d.createBackup()
	d.restoreBackup(1)
	d.mustExecute("INSERT INTO riders VALUES (1, 'second')")
	d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
}

func TestReuseOfAKeyOutlivesALaterLinkOfItsTable(t *testing.T) {
	d := newModelDatabase(t)
	d.mustExecute(createReusedTables + "; CREATE TABLE accounts (id int PRIMARY KEY)")
	d.mustExecute("INSERT INTO riders VALUES (1, 'first'); INSERT INTO accounts VALUES (1)")
	d.createBackup()
	d.requireAllErased(false, "DELETE FROM riders", "INSERT INTO riders (id) VALUES (1)", "ALTER TABLE riders ADD FOREIGN KEY (id) REFERENCES accounts ON DELETE CASCADE")
	for range 2 {
		d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
		d.requireRefusal("CALL domicile.erase('accounts', 'eu', 1)")
		d.mustExecute("DELETE FROM accounts")
	}
}

func TestReusedKeyOfAnOwnerlessRowIsAmbiguous(t *testing.T) {
	d := newModelDatabase(t)
	d.mustExecute(createReusedTables)
	d.mustExecute("INSERT INTO riders (id) VALUES (1); INSERT INTO cards VALUES (7, NULL, 'guest')")
	d.createBackup()
	d.requireAllErased(false, "DELETE FROM cards", "INSERT INTO cards VALUES (7, 1, NULL)")
	d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
	d.requireAllErased(false, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')")
	d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")
}

// newLateLinkDatabase returns a database whose backup has card 7 without an owner, and precedes the subject key of "cards".
func newLateLinkDatabase(t *testing.T) *modelDatabase {
	d := newModelDatabase(t)
	d.mustExecute("CREATE TABLE riders (id int PRIMARY KEY, name personal.text); CREATE TABLE cards (id int PRIMARY KEY, rider_id int, token personal.text)")
	d.mustExecute("INSERT INTO riders (id) VALUES (1), (2); INSERT INTO cards VALUES (7, NULL, 'token')")
	d.createBackup()
	d.mustExecute("ALTER TABLE cards ADD CONSTRAINT c_data_subject FOREIGN KEY (rider_id) REFERENCES riders")
	return d
}

func TestReusedKeyOfAnOwnerlessRowStaysAmbiguousAfterItLeavesItsOwner(t *testing.T) {
	for name, statements := range map[string][]string{
		"deleted":    {"DELETE FROM cards"},
		"reassigned": {"UPDATE cards SET rider_id = 2"},
		"reinserted": {"DELETE FROM cards", "INSERT INTO cards VALUES (7, 2, NULL)"},
	} {
		t.Run(name, func(t *testing.T) {
			d := newLateLinkDatabase(t)
			d.requireAllErased(false, "DELETE FROM cards", "INSERT INTO cards VALUES (7, 1, NULL)")
			d.requireAllErased(false, statements...)
			d.requireRefusal("CALL domicile.erase('riders', 'eu', 1)")
			d.requireAllErased(false, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'current')", "CALL domicile.erase('riders', 'eu', 2)")
			d.requireAllErased(true, "CALL domicile.erase_reused_key('riders', 'eu', 1, 'both')")

			// If the backed-up row itself gets the owner, the erasure needs no answer.
			d = newLateLinkDatabase(t)
			d.mustExecute("UPDATE cards SET rider_id = 1, token = NULL")
			d.requireAllErased(false, statements...)
			d.requireAllErased(true, "CALL domicile.erase('riders', 'eu', 1)")
		})
	}
}
