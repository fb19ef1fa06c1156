package sql

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
)

func TestTruncationOfAChildSatisfiesTheChecksOfItsParentFromVersion5(t *testing.T) {
	for _, version := range []clusterversion.Version{4, 5} {
		d := newTestDatabaseAt(t, version)
		d.mustExecute(`CREATE TABLE lists (id int PRIMARY KEY);
			CREATE TABLE items (id int PRIMARY KEY, list int REFERENCES lists INITIALLY DEFERRED);
			CREATE TABLE labels (id int PRIMARY KEY, list int REFERENCES lists INITIALLY DEFERRED)`)
		d.mustExecute("INSERT INTO lists VALUES (1); INSERT INTO items VALUES (1, 1); INSERT INTO labels VALUES (1, 1)")
		require.Contains(t, d.executeScript("INSERT INTO items VALUES (2, 1); TRUNCATE items"), "ERROR 55006")
		require.Contains(t, d.executeScript("DELETE FROM lists; TRUNCATE lists, items, labels"), "ERROR 55006")
		if version == 4 {
			require.Contains(t, d.executeScript("DELETE FROM lists; TRUNCATE items, labels"), "ERROR 55006")
			continue
		}
		require.Contains(t, d.executeScript("DELETE FROM lists; TRUNCATE items; SET CONSTRAINTS ALL IMMEDIATE"), "ERROR 23503")
		require.Contains(t, d.executeScript("DELETE FROM lists; TRUNCATE items, labels; INSERT INTO items VALUES (2, 1); SET CONSTRAINTS ALL IMMEDIATE"), "ERROR 23503")
		d.mustExecute("DELETE FROM lists; TRUNCATE items, labels")
	}
}
