package plan_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

func TestExplain(t *testing.T) {
	d := newDatabase(t, readTestFile(t, "schema.sql"))
	for text, expected := range map[string]string{
		"SELECT s FROM a WHERE id = 1 AND home = 'eu'":                          "Index Lookup using a_pkey on a (home = ? AND id = ?)",
		"SELECT s FROM a WHERE id IN (1, 2.5)":                                  "Index Lookup using a_pkey on a (id IN (...)) in every home",
		"SELECT s FROM a WHERE home = 'eu' AND n = 1 AND NOT ok":                "Index Scan using a_by_n on a (home = ? AND n = ? AND ok = ?)",
		"SELECT s FROM a WHERE home = 'eu' AND id BETWEEN 1 AND 3":              "Index Scan using a_pkey on a (home = ? AND id >= ? AND id <= ?)",
		"SELECT s FROM b WHERE home = 'eu' AND (a_id, id) > (1, 2)":             "Union of Scans on b / Index Scan using b_pkey on b (home = ? AND a_id > ?) / Index Scan using b_pkey on b (home = ? AND a_id = ? AND id > ?)",
		"SELECT id FROM k WHERE s = 's1'":                                       "Index Lookup using k_s_key on k (s = ?)",
		"SELECT id FROM k WHERE id = random()::int":                             "Index Scan using k_pkey on k",
		"SELECT s FROM b WHERE home = 'eu' AND a_id = 1 ORDER BY id DESC":       "Index Scan Backward using b_pkey on b (home = ? AND a_id = ?)",
		"SELECT s FROM b WHERE home = 'eu' ORDER BY n LIMIT 1":                  "Limit / Index Scan using b_by_n on b (home = ?)",
		"SELECT s FROM b WHERE home = 'eu' ORDER BY id":                         "Sort / Index Scan using b_pkey on b (home = ?)",
		"DELETE FROM k WHERE id IN (SELECT n FROM empty)":                       "Delete on k / Index Lookup using k_pkey on k (id IN (...)) / SubPlan / Index Scan using empty_pkey on empty",
		"SELECT 1 FROM k JOIN b ON k.id = b.id WHERE b.home = 'eu' AND b.n = 1": "Nested Loop Join / Index Scan using b_by_n on b (home = ? AND n = ?) / Index Lookup using k_pkey on k (id = ?)",
		"SELECT 1 FROM a LEFT JOIN b USING (home, s) WHERE a.home = 'eu'":       "Hash Left Join / Index Scan using a_pkey on a (home = ?) / Index Scan using b_pkey on b (home = ?)",
	} {
		lines := d.mustCompile(text).Explain()
		for i, line := range lines {
			lines[i] = strings.TrimLeft(line, " ->")
		}
		assert.Equal(t, expected, strings.Join(lines, " / "), text)
	}
}

// describeFootprint lists the accesses of the last statement as mode, "key" or "span", and home.
func (d *database) describeFootprint() string {
	var accesses []string
	homes := eval.Context{RegionNames: regionNames}
	for _, access := range d.accesses {
		mode, shape := map[txn.Mode]string{txn.Read: "read", txn.Add: "add", txn.Write: "write"}[access.Mode], "span"
		if access.Span.End == nil {
			shape = "key"
		}
		if text := fmt.Sprintf("%s %s %s", mode, shape, homes.GetHomeName(access.Span.Start.GetHome())); len(accesses) == 0 || accesses[len(accesses)-1] != text {
			accesses = append(accesses, text)
		}
	}
	return strings.Join(accesses, ", ")
}

func TestFootprint(t *testing.T) {
	d := newDatabase(t, readTestFile(t, "schema.sql"))
	for _, test := range [][2]string{
		{"SELECT 1 FROM a WHERE home = 'us' AND id = 1 FOR UPDATE", "read key us"},
		{"SELECT 1 FROM a", "read span br, read span eu, read span us, read span world"},
		{"SELECT 1 FROM a ORDER BY home DESC, id DESC LIMIT 1", "read span world, read span us"},
		{"SELECT 1 FROM a JOIN b USING (home, s) WHERE b.home = 'us'", "read span us"},
		{"UPDATE a SET f = 1 WHERE home = 'us' AND id = 99", "write key us"},
		{"UPDATE a SET f = 1 WHERE home = 'us' AND id = 1 AND false", "write key us"},
		{"DELETE FROM a WHERE home = 'us' AND id = 99", "write key us"},
		{"UPDATE k SET m = m + 1 WHERE id = 99", "add key eu"},
	} {
		require.NoError(t, d.execute(test[0]).err)
		assert.Equal(t, test[1], d.describeFootprint(), test[0])
	}
}

func TestScanStopsEarly(t *testing.T) {
	d := newDatabase(t, readTestFile(t, "schema.sql"))
	for text, expectedCount := range map[string]int{
		"SELECT id FROM k ORDER BY id DESC LIMIT 2":            2,
		"SELECT EXISTS (SELECT FROM k WHERE n = 2)":            3,
		"WITH t AS (SELECT id FROM k) SELECT * FROM t LIMIT 1": 1,
		"SELECT id FROM k ORDER BY n LIMIT 1":                  7,
	} {
		s, c := d.mustCompile(text), d.newContext(d.store, eval.ReadOnly, nil)
		c.Slots = s.arguments
		_, err := s.Run(c, nil)
		require.NoError(t, err)
		assert.Equal(t, expectedCount, c.RowCount, text)
	}
}
