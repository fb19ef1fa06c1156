package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestExtremumOfAKeyReadsFewRows(t *testing.T) {
	d := newTestDatabase(t)
	d.executeScript(`CREATE TABLE items (home region, id int, rank int, weight int, PRIMARY KEY (home, id)); CREATE INDEX ON items (home, rank)`)
	d.executeScript(`INSERT INTO items SELECT 'eu', g, CASE WHEN g > 3 THEN g * 37 % 1001 END, g % 7 FROM generate_series(1, 1000) g`)
	for _, query := range []string{
		`SELECT max(id) FROM items WHERE home = 'eu'`,
		`SELECT min(id) FROM items WHERE home = 'eu' AND id > 40 AND weight = 3`,
		`SELECT coalesce(max(rank), 0) + 1 FROM items WHERE home = 'eu'`,
		`SELECT min(rank) FROM items WHERE home = 'eu' HAVING min(rank) > 0`,
		`SELECT max(id) FROM items WHERE home = 'us'`,
		`SELECT (SELECT max(id) FROM items WHERE home = 'eu' AND id < g) FROM generate_series(1, 3) g`,
	} {
		// An expression has no order, so this form scans every row.
		scanning := strings.NewReplacer("(id)", "(id + 0)", "(rank)", "(rank + 0)").Replace(query)
		result := d.executeScript(query)
		assert.NotContains(t, result, "ERROR")
		assert.Equal(t, d.executeScript(scanning), result, query)
		assert.Less(t, d.countSteps(query), 50, query)
	}
}
