package table_test

import (
	"fmt"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// verifyIndexes checks that each published index of a table has exactly one entry for each row that
// it should index, and that a search for the row's values finds the row.
func (d *database) verifyIndexes(name string) error {
	t := d.openTable(name)
	for _, index := range t.Definition.Indexes {
		if index.IsBuilding {
			continue
		}
		expectedCount, entryCount := 0, 0
		for key, encoded := range d.store.All() {
			// Only the entries of a personal index have more than one element.
			if key.GetRelation() == index.ID && (!index.IsPersonal || len(key) > len(key.PartitionPrefix())) {
				entryCount++
			}
			if key.GetRelation() != t.Definition.ID {
				continue
			}
			err := d.read(key.GetHome(), func(x *transaction) error {
				hasEntry, err := verifyEntry(x.ctx, t, index, key)
				if hasEntry {
					expectedCount++
				}
				return err
			})
			if err != nil {
				return fmt.Errorf("index %s, row %x: %w", index.Name, encoded, err)
			}
		}
		if entryCount != expectedCount {
			return fmt.Errorf("index %s has %d entries, expected %d", index.Name, entryCount, expectedCount)
		}
	}
	return nil
}

// verifyEntry searches index for the row at key, and reports whether the row should have an entry.
func verifyEntry(ctx *eval.Context, t *table.Table, index *catalog.Index, key txn.Key) (bool, error) {
	encoded, err := ctx.Store.Get(key, kv.WithPersonal)
	if err != nil {
		return false, err
	}
	values, found := make([]value.Value, len(t.Definition.Columns)), make([]value.Value, len(t.Definition.Columns))
	t.NewReader(nil, t.ListAllColumns()).Decode(ctx, table.Stored{Key: key, Row: encoded}, values)
	keys := table.Range{HasHome: true, Home: value.NewText(ctx.GetHomeName(key.GetHome()))}
	for _, ordinal := range t.GetKeyColumns(index) {
		if values[ordinal].IsNull() {
			if index.IsPersonal {
				return false, nil
			}
			break
		}
		keys.Prefix = append(keys.Prefix, values[ordinal])
	}
	matchCount := 0
	err = t.NewReader(index, index.Columns).Scan(ctx, &keys, 0, found, func(stored table.Stored) (bool, error) {
		if slices.Equal(stored.Key, key) && !slices.ContainsFunc(index.Columns, func(ordinal int) bool { return found[ordinal] != values[ordinal] }) {
			matchCount++
		}
		return true, nil
	})
	if err == nil && matchCount != 1 {
		err = fmt.Errorf("found %d times, expected once", matchCount)
	}
	return true, err
}

func TestVerifyIndexesDetectsCorruption(t *testing.T) {
	d := newDatabase(t, itemsSchema+";"+ridersSchema)
	require.NoError(t, d.write(eu, runInOrder(insertRow("items", "eu", 1, 1, "a", "x"), insertRider(1, "a"))))
	original := d.store
	for key, encoded := range original.All() {
		owner, index := d.catalog.GetIndex(key.GetRelation())
		if index == nil || index.IsPersonal && len(key) == len(key.PartitionPrefix()) {
			continue
		}
		for corruptKey, corruptRow := range map[string]row.Row{string(key): nil, string(slices.Clone(key).AppendInt(7)): encoded} {
			d.store = original.Clone()
			require.NoError(t, d.store.Put(txn.Key(corruptKey), corruptRow))
			require.Error(t, d.verifyIndexes(owner.Name), index.Name)
		}
	}
}

// modelRow is a row of table devices. An element is nil for NULL.
type modelRow [6]any

var modelColumns = []string{"home", "user_id", "id", "shelf", "code", "phone"}

type model map[[3]any]modelRow

// putRow adds r, and returns false if it duplicates a key, code or phone in its home.
func (m model) putRow(r modelRow) bool {
	for key, other := range m {
		if key == [3]any(r[:3]) || other[0] == r[0] && (r[4] != nil && other[4] == r[4] || r[5] != nil && other[5] == r[5]) {
			return false
		}
	}
	m[[3]any(r[:3])] = r
	return true
}

// listRows returns the rows as database.listRows does.
func (m model) listRows() (rows []string) {
	for _, r := range m {
		if r[0] != "eu" && r[5] != nil {
			r[5] = "ref"
		}
		rows = append(rows, strings.ReplaceAll(strings.TrimSpace(fmt.Sprintln(r[:]...)), "<nil>", "NULL"))
	}
	slices.Sort(rows)
	return rows
}

// generateStatement applies a random statement to m. It returns the same statement for the database,
// and false if it violates a unique constraint.
func generateStatement(random *rand.Rand, m model, home string) (func(*transaction) error, bool) {
	r := modelRow{home, random.IntN(3), random.IntN(4), random.IntN(3), random.IntN(12), personalText(fmt.Sprint("phone", random.IntN(12)))}
	for ordinal := 3; ordinal < len(r); ordinal++ {
		if random.IntN(4) == 0 {
			r[ordinal] = nil
		}
	}
	key := [3]any{home, r[1], random.IntN(4)}
	switch choice := random.IntN(20); {
	case choice < 7:
		return insertRow("devices", r[:]...), m.putRow(r)
	case choice < 9:
		delete(m, key)
		return deleteRows("devices", key[:]...), true
	case choice < 10:
		for otherKey, other := range m {
			if other[0] == home && other[1] == r[1] {
				other[5] = nil
				m[otherKey] = other
			}
		}
		return eraseSubject("users", home, r[1]), true
	}
	updated, exists := m[key]
	assignments := map[string]any{}
	for ordinal := 2; ordinal < len(r); ordinal++ {
		if random.IntN(3) == 0 {
			assignments[modelColumns[ordinal]], updated[ordinal] = r[ordinal], r[ordinal]
		}
	}
	delete(m, key)
	return changeRows("devices", key[:], assignments), !exists || m.putRow(updated)
}

// Random transactions run against a model. Meanwhile more indexes are created, backfilled one home at
// a time, published and dropped.
func TestIndexesAlwaysEqualTheTable(t *testing.T) {
	for seed := range uint64(12) {
		random := rand.New(rand.NewPCG(seed, 0))
		d := newDatabase(t, `
			CREATE TABLE users (home region, id bigint, PRIMARY KEY (home, id));
			CREATE TABLE devices (home region, user_id bigint, id bigint, shelf integer, code integer, phone personal.text,
				PRIMARY KEY (home, user_id, id), UNIQUE (home, code), UNIQUE (home, phone), FOREIGN KEY (home, user_id) REFERENCES users);
			CREATE INDEX ON devices (shelf, id)`)
		for id := range 3 {
			require.NoError(t, d.write(eu, insertRows("users", []any{"eu", id}, []any{"us", id})))
		}
		definitions := []string{"INDEX extra ON devices (code, shelf)", "UNIQUE INDEX extra ON devices (home, shelf, code)", "UNIQUE INDEX extra ON devices (home, shelf, phone)"}
		var extraID txn.RelationID
		current := model{}
		for step := range 300 {
			switch step % 50 {
			case 10:
				extraID = d.createIndex("DROP INDEX IF EXISTS extra; CREATE " + definitions[step/50%3])
			case 15, 20:
				_, err := d.backfillHome(extraID, txn.Home(step%2))
				require.NoError(t, err)
			case 25:
				d.publishIndex(extraID)
			}
			home, next, succeeds := txn.Home(random.IntN(2)), maps.Clone(current), true
			var statements []func(*transaction) error
			for range 1 + random.IntN(3) {
				statement, isValid := generateStatement(random, next, regionNames[home])
				statements, succeeds = append(statements, statement), succeeds && isValid
			}
			if err := d.write(home, runInOrder(statements...)); succeeds {
				require.NoError(t, err, "seed %d, step %d", seed, step)
				current = next
			} else {
				requireCode(t, sqlerr.UniqueViolation, err)
			}
			require.Equal(t, current.listRows(), d.listRows("devices", ""), "seed %d, step %d", seed, step)
			require.NoError(t, d.verifyIndexes("devices"), "seed %d, step %d", seed, step)
		}
	}
}
