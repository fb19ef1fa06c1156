package sql

import (
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// frozenStore reads rows from a hash table and discards writes, so that a benchmark measures the SQL
// engine and every iteration sees the same rows.
type frozenStore struct {
	kv.Store
	rows map[string]row.Row
}

func newFrozenStore(d *testDatabase) *frozenStore {
	s := &frozenStore{Store: d.cloneStore(d.home), rows: map[string]row.Row{}}
	for key, stored := range d.store.All() {
		s.rows[string(key)] = stored
	}
	return s
}

func (s *frozenStore) Get(key txn.Key, _ kv.Flags) (row.Row, error) { return s.rows[string(key)], nil }

func (s *frozenStore) Put(txn.Key, row.Row) error { return nil }

func (s *frozenStore) Add(key txn.Key, _ []row.Delta, decide func(low, high row.Row) (kv.Decision, error)) error {
	stored := s.rows[string(key)]
	_, err := decide(stored, stored)
	return err
}

func BenchmarkReplay(b *testing.B) {
	d := newRidesDatabase(b)
	for _, c := range []struct{ name, query, arguments string }{
		{"request_trip", "SELECT request_trip($1, $2, $3, $4, $5, $6, $7, $8, $9, $10, $11)", "eu 1 1 eu 1 1 standard 5 48.1 11.5 canary"},
		{"start_trip", "SELECT start_trip($1, $2, $3)", "eu 1 1"},
		{"complete_trip", "SELECT complete_trip($1, $2, $3)", "eu 1 1"},
		{"transfer", "SELECT transfer($1, $2, $3, $4, $5)", "eu 1 eu 2 5"},
		{"location", "UPDATE drivers SET lat = $3, lng = $4 WHERE home = $1 AND id = $2", "eu 1 1.5 2.5"},
		{"select_constant", "SELECT 1", ""},
	} {
		run := d.startTransaction(c.query, Reconnaissance, strings.Fields(c.arguments)...)
		program, current, store := run.EncodeProgram(run.calls), d.loadCatalog(), newFrozenStore(d)
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, commit, err := d.replica.Replay(current, store, program, false); !commit {
					b.Fatal("replay did not commit", err)
				}
			}
			b.ReportMetric(float64(len(program)), "program-bytes")
		})
		_, _, err := d.replayRun(run)
		require.NoError(b, err)
	}
}

func BenchmarkRead(b *testing.B) {
	d := newRidesDatabase(b)
	for id := range 10 {
		d.mustExecute("INSERT INTO trips VALUES ('eu', 1, $1, 'eu', 1, 1, 'completed', 800, now(), 48.1, 11.5, 'canary-dropoff')", strconv.Itoa(id))
	}
	arguments := []value.Value{value.NewText("eu"), value.NewInt(1)}
	for _, c := range []struct{ name, query string }{
		{"balance", "SELECT balance FROM accounts WHERE home = $1 AND id = $2"},
		{"profile", "SELECT name, phone, card_token, account_id, active_trip FROM riders WHERE home = $1 AND id = $2"},
		{"surge", "SELECT surge_percent, base_cents FROM cities c JOIN global.fare_rules ON product = 'standard' WHERE home = $1 AND c.id = $2"},
		{"cell", "SELECT id, cell_id, available FROM drivers WHERE home = $1 AND cell_id = $2 AND available = true LIMIT 10"},
		{"recent_trips", `SELECT id, state, fare_cents, requested_at, pickup_lat, pickup_lng, dropoff
			FROM trips WHERE home = $1 AND rider_id = $2 ORDER BY id DESC LIMIT 10`},
	} {
		p, err := d.prepareText(c.query)
		require.NoError(b, err)
		current, store := d.loadCatalog(), newFrozenStore(d)
		b.Run(c.name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				transaction := d.gateway.NewTransaction(Environment{})
				call, _ := transaction.Bind(p, arguments)
				if result, err := transaction.Run(current, store, call, ReadOnly); err != nil || len(result.Rows) == 0 {
					b.Fatal("read failed", err)
				}
			}
		})
	}
}
