package sql

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestFillKeepsTheTypeOfItsStatement(t *testing.T) {
	d := newStagedDatabase(t, "ALTER TABLE t ADD fee numeric(5, 1) DEFAULT 1.26 + floor(random()); ALTER TABLE t ALTER fee TYPE numeric",
		"CREATE TABLE t (id int PRIMARY KEY)", "INSERT INTO t VALUES (1)")
	d.publishStage()
	require.Contains(t, d.mustExecute("SELECT fee FROM t"), "> 1.3\n")
}
