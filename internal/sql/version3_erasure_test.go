package sql

import (
	"crypto/sha256"
	"encoding/json"
	"fmt"
	"hash"
	"math/rand/v2"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// In these statements, each # stands for a random key.
var (
	version3Tables = []string{
		"CREATE TABLE riders (id int PRIMARY KEY, name personal.text)",
		"CREATE TABLE cards (id int PRIMARY KEY, rider_id int CONSTRAINT c_not_data_subject REFERENCES riders ON DELETE CASCADE, token personal.text, UNIQUE (rider_id, id))",
		"CREATE TABLE notes (id int PRIMARY KEY REFERENCES cards ON DELETE CASCADE, body personal.text)",
	}
	version3Definitions = []string{
		"ALTER TABLE cards RENAME CONSTRAINT c_not_data_subject TO c_data_subject", "ALTER TABLE cards RENAME CONSTRAINT c_data_subject TO c_not_data_subject",
		"ALTER TABLE cards RENAME CONSTRAINT c_not_data_subject TO c_data_subject", "TRUNCATE cards CASCADE", "TRUNCATE riders CASCADE",
		"DROP TABLE notes, cards, riders;" + strings.Join(version3Tables, ";"), "ALTER TABLE riders RENAME TO old#;" + version3Tables[0],
	}
	version3Writes = []string{
		"INSERT INTO riders VALUES (#, 'name')", "INSERT INTO riders VALUES (#, 'name')", "DELETE FROM riders WHERE id = #",
		"DELETE FROM riders WHERE id = #; INSERT INTO riders VALUES (#, 'name')",
		"INSERT INTO cards VALUES (#, #, 'token')", "INSERT INTO cards VALUES (#, NULL, 'token')", "INSERT INTO notes VALUES (#, 'body')", "DELETE FROM cards WHERE id = #",
		"UPDATE cards SET rider_id = # WHERE id = #", "UPDATE cards SET rider_id = #, token = 'new' WHERE id = #", "UPDATE cards SET id = #, token = 'moved' WHERE id = #",
		"CALL domicile.erase('riders', 'eu', #)", "CALL domicile.erase('cards', 'eu', #)", "CALL domicile.erase_reused_key('riders', 'eu', #, 'current')",
		"CALL domicile.erase_reused_key('riders', 'eu', #, 'former')", "CALL domicile.erase_reused_key('riders', 'eu', #, 'both')",
	}
)

// version3History replays programs of version 3, and hashes their results and the rows after each.
type version3History struct {
	*testDatabase
	random *rand.Rand
	now    txn.Time
	digest hash.Hash
}

func (h *version3History) replayStatements(script string, arguments ...value.Value) {
	for strings.Contains(script, "#") {
		script = strings.Replace(script, "#", fmt.Sprint(h.random.IntN(3)), 1)
	}
	h.serial, h.now = h.serial+1, h.now.Add(time.Minute)
	transaction := h.gateway.NewTransaction(Environment{Now: h.now, Role: h.role, ReferenceOwner: txn.ID{Serial: h.serial}})
	statements, err := parser.Parse(script)
	require.NoError(h.t, err)
	c, store := h.loadCatalog(), h.cloneStore(0)
	var calls []*Call
	for _, s := range statements {
		s.IsInternal = arguments != nil
		prepared, err := h.gateway.version3.Prepare(c, s, nil)
		require.NoError(h.t, err, script)
		call, err := transaction.Bind(prepared, arguments)
		require.NoError(h.t, err, script)
		calls = append(calls, call)
	}
	program := transaction.EncodeProgram(calls)
	// These are the version and a step exponent that suffices for the largest statement.
	program[0], program[1] = 3, 24
	results, isCommit, err := h.replica.Replay(c, store, program, true)
	require.NoError(h.t, err, script)
	if h.digest.Write(results); isCommit {
		h.store = store
	}
	for key, stored := range h.store.All() {
		if key.GetRelation() != catalog.BackupRelation {
			h.digest.Write(append([]byte(key), stored...))
		}
	}
	// A logged footprint must still cover the replay.
	for _, access := range store.Accesses {
		_, _ = fmt.Fprint(h.digest, access.Span, access.Mode)
	}
}

func (h *version3History) replayDefinitions(script string) {
	for text := range strings.SplitSeq(script, ";") {
		h.replayStatements(text)
	}
}

func (h *version3History) putBackup(name string, stored row.Row) {
	require.NoError(h.t, h.store.Put(txn.NewKey(txn.Global, catalog.BackupRelation).AppendString(name), stored))
}

// takeBackup registers a backup. An inherited one has a key that the cluster has lost.
func (h *version3History) takeBackup(name string, restoredAt txn.Time) {
	c, backupTime := h.loadCatalog(), value.NewInt(int64(h.now))
	registration := row.Row{}.AppendString(name).AppendString(fmt.Sprint(h.serial)).AppendInt(0).AppendInt(int64(restoredAt)).AppendInt(0)
	if h.putBackup(name, catalog.AppendBackupSummary(registration, h.now, c.ListBackupTables())); restoredAt == 0 {
		return
	}
	t := c.ListTables()[h.random.IntN(2)]
	summary, err := json.Marshal(t.GetSummary())
	require.NoError(h.t, err)
	h.replayStatements("CALL domicile.add_divergence($1)", backupTime)
	h.replayStatements("CALL domicile.add_key_loss($1, $2)", value.NewBytea(summary), backupTime)
	h.replayStatements("CALL domicile.mark_lost_keys($1, $2, $3, $4)", value.NewBytea(summary), backupTime,
		encodeKeyList([]txn.Key{txn.NewKey(0, t.ID).AppendInt(h.random.Int64N(3))}), value.NewInt(h.random.Int64N(4)))
}

// The expected digest was recorded with the last release whose programs had version 3, and must never change.
func TestVersion3KeepsItsRecordsOfSubjects(t *testing.T) {
	const historyCount, stepCount = 40, 120
	h := &version3History{random: rand.New(rand.NewPCG(3, 3)), now: testNow, digest: sha256.New()}
	for range historyCount {
		h.testDatabase = newTestDatabaseAt(t, 4)
		h.replayDefinitions(strings.Join(version3Tables, ";"))
		for range stepCount {
			switch name := fmt.Sprint("backup", h.random.IntN(3)); h.random.IntN(30) {
			case 0:
				h.takeBackup(name, 0)
			case 1:
				h.takeBackup(name, txn.Time(h.random.IntN(2))*h.now)
			case 2:
				h.putBackup(name, nil)
				h.replayStatements("SELECT domicile.sweep_key_releases($1)", value.NewBytea(txn.NewKey(0, 38)))
			case 3, 4, 5:
				h.replayDefinitions(version3Definitions[h.random.IntN(1+h.random.IntN(len(version3Definitions)))])
			default:
				h.replayStatements(version3Writes[h.random.IntN(len(version3Writes))])
			}
		}
	}
	// A large deletion writes batches.
	h.replayStatements("CREATE TABLE guests (id text PRIMARY KEY, name personal.text)")
	h.replayStatements("INSERT INTO guests SELECT repeat('x', 2000) || id FROM generate_series(1, 300) id")
	h.takeBackup("last", 0)
	h.replayStatements("DELETE FROM guests; INSERT INTO guests VALUES (repeat('x', 2000) || 98)")
	h.replayStatements("INSERT INTO guests VALUES (repeat('x', 2000) || 99)")
	h.replayStatements("CALL domicile.erase('guests', 'eu', repeat('x', 2000) || 98); CALL domicile.erase('guests', 'eu', repeat('x', 2000) || 99)")
	require.Equal(t, "78046da58ada728e0b92f05c5129aef9", fmt.Sprintf("%x", h.digest.Sum(nil)[:16]))
}
