package sql

import (
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestLongListsCostNoMoreThanTheirRows(t *testing.T) {
	d := newTestDatabase(t)
	d.mustExecute("CREATE TABLE stock (home region, id int, a int, b int, c int, PRIMARY KEY (home, id)); CREATE INDEX ON stock (a, b, c)")
	d.mustExecute("INSERT INTO stock SELECT home::region, g, g, g, g FROM generate_series(0, 10) g, unnest(ARRAY['eu', 'us']) home")
	const list = " IN (SELECT generate_series(1, 1000))"
	assert.Equal(t, "UPDATE 20", d.mustExecute("UPDATE stock SET c = c + 1 WHERE a"+list+" AND b"+list+" AND c"+list))
}
