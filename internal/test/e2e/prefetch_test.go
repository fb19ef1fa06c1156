package e2e

import (
	"fmt"
	"strings"
	"testing"
)

// The scans fetch the rows of several pages of index entries ahead, about half from another node.
func testIndexScanPrefetch(t *testing.T, open func(*testing.T, string) client) {
	c := open(t, "eu-a-1")
	c.query(`CREATE TABLE members (home region, id bigint, team bigint, score bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE INDEX ON members (home, team)`)
	var rows, names []string
	for id := 1; id <= 300; id++ {
		rows, names = append(rows, fmt.Sprintf("('eu', %d, %d, %d, 'n%d')", id, id/201, id, id)), append(names, fmt.Sprintf("n%d", id))
	}
	c.query("INSERT INTO members VALUES " + strings.Join(rows, ", "))
	const listNames = "SELECT name FROM members WHERE home = 'eu' AND team = 0 ORDER BY id"
	const sumScores = "SELECT count(*), sum(score) FROM members WHERE home = 'eu' AND team BETWEEN 0 AND 1"
	c.requireRows(strings.Join(names[:200], ";"), listNames)
	c.requireRows("200;199;198", "SELECT score FROM members WHERE home = 'eu' AND team = 0 ORDER BY id DESC LIMIT 3")

	// The transaction's own writes override the prefetched rows, and a later commit does not.
	c.query("BEGIN")
	c.query("UPDATE members SET score = 0 WHERE home = 'eu' AND team = 1")
	open(t, "eu-b-2").query("UPDATE members SET score = score + 1 WHERE home = 'eu' AND team = 0")
	c.requireRows("300|20100", sumScores)
	c.query("ROLLBACK")
	c.requireRows("300|45350", sumScores)

	// A row that was prefetched and not used must not outlive an erasure.
	c.query("BEGIN")
	c.requireRows("n1", listNames+" LIMIT 1")
	for id := 2; id <= 9; id++ {
		open(t, "eu-b-2").query(fmt.Sprintf("CALL domicile.erase('members', 'eu', %d)", id))
	}
	c.requireCode("40001", listNames)
	c.query("ROLLBACK")
}
