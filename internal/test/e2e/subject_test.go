package e2e

import (
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

const createCards = "CREATE TABLE cards (home region, id bigint, person_id bigint, token personal.text, PRIMARY KEY (home, id))"

// Each person has 20 cards, so they are on both nodes of a zone.
func testDeclaredSubject(t *testing.T, open func(*testing.T, string) client) {
	writer, reader, abroad := open(t, "eu-a-1"), open(t, "eu-b-2"), open(t, "br")
	writer.query("CREATE TABLE holders (home region, id bigint, name personal.text, PRIMARY KEY (home, id));" + createCards)
	writer.query(`INSERT INTO holders SELECT 'eu', id, 'name' FROM generate_series(0, 4) id;
		INSERT INTO cards SELECT 'eu', id, id % 5, 'token' FROM generate_series(1, 100) id`)
	const addKey = "ALTER TABLE cards ADD CONSTRAINT %s FOREIGN KEY (home, person_id) REFERENCES holders"
	writer.requireCode("42P16", fmt.Sprintf(addKey, "cards_fkey"))
	writer.query(fmt.Sprintf(addKey, "cards_not_data_subject"))
	writer.query("ALTER TABLE cards RENAME CONSTRAINT cards_not_data_subject TO cards_data_subject")

	writer.query("UPDATE cards SET token = (SELECT name FROM holders WHERE home = 'eu' AND id = 4) WHERE home = 'eu' AND person_id = 4")
	abroad.continueSession(writer)
	abroad.query("CALL domicile.erase('holders', 'eu', 3)")
	reader.continueSession(abroad)
	reader.requireRows("0|20;1|20;2|20;3|0;4|20", "SELECT person_id, count(token) FROM cards WHERE home = 'eu' GROUP BY 1 ORDER BY 1")
	reader.requireRows("20", "SELECT count(*) FROM cards WHERE home = 'eu' AND token = 'name'")

	// A snapshot from before the erasure reads no value, also of a row that has left the subject since.
	for id, change := range []string{
		"UPDATE cards SET token = 'new' WHERE home = 'eu' AND person_id = 0",
		"DELETE FROM cards WHERE home = 'eu' AND person_id = 1",
		"UPDATE cards SET person_id = 4, token = 'moved' WHERE home = 'eu' AND person_id = 2",
	} {
		reader.query("BEGIN; SELECT count(*) FROM cards WHERE home = 'eu'")
		writer.query(change)
		writer.query(fmt.Sprintf("CALL domicile.erase('holders', 'eu', %d)", id))
		reader.requireCode("40001", fmt.Sprintf("SELECT token FROM cards WHERE home = 'eu' AND id = %d", 5+id))
		reader.query("ROLLBACK")
	}
	reader.requireRows("moved", "SELECT token FROM cards WHERE home = 'eu' AND id = 7")
	writer.requireRows("moved", "DELETE FROM cards WHERE home = 'eu' AND id = 7 RETURNING token")
}

func testCopiesFromAbroad(t *testing.T, open func(*testing.T, string) client) {
	home, abroad := open(t, "eu"), open(t, "br")
	home.query(`CREATE TABLE owners (home region, id bigint, name personal.text, PRIMARY KEY (home, id));
		CREATE TABLE badges (home region, id bigint, owner_id bigint, label personal.text, PRIMARY KEY (home, id),
			CONSTRAINT badges_data_subject FOREIGN KEY (home, owner_id) REFERENCES owners)`)
	home.query(`INSERT INTO owners VALUES ('eu', 1, 'first'), ('eu', 2, 'second');
		INSERT INTO badges SELECT 'eu', id, 1, NULL FROM generate_series(1, 20) id`)
	abroad.continueSession(home)
	abroad.query("UPDATE badges SET label = (SELECT name FROM owners WHERE home = 'eu' AND id = 1) WHERE home = 'eu' AND owner_id = 1")
	abroad.requireCode("42501", "UPDATE badges SET label = (SELECT name FROM owners WHERE home = 'eu' AND id = 2) WHERE home = 'eu' AND id = 1")
	abroad.requireCode("42501", "UPDATE badges SET id = 30 WHERE home = 'eu' AND id = 1 RETURNING upper(label)")

	// This transaction copies a copy, and has a personal value of its own region too.
	abroad.query("BEGIN")
	abroad.query("INSERT INTO owners VALUES ('br', 1, 'local')")
	abroad.query("INSERT INTO badges SELECT home, 40, id, name FROM owners WHERE home = 'eu' AND id = 2")
	require.Regexp(t, "^ref:eu:", abroad.query("UPDATE badges SET id = 41 WHERE home = 'eu' AND id = 40 RETURNING label"))
	abroad.query("COMMIT")
	abroad.requireRows("local", "SELECT name FROM owners WHERE home = 'br'")

	home.continueSession(abroad)
	home.requireRows("20", "SELECT count(*) FROM badges WHERE home = 'eu' AND label = 'first'")
	home.query("CALL domicile.erase('owners', 'eu', 1)")
	home.requireRows("41|second", "SELECT id, label FROM badges WHERE home = 'eu' AND label IS NOT NULL")
}

func testWrittenReferences(t *testing.T, open func(*testing.T, string) client) {
	home, abroad := open(t, "eu"), open(t, "br")
	home.query("CREATE TABLE contacts (home region, id bigint, phone personal.text, visits int, PRIMARY KEY (home, id), UNIQUE (home, phone))")
	home.query("INSERT INTO contacts VALUES ('eu', 1, '555-1', 0), ('eu', 2, '555-2', 0)")
	abroad.continueSession(home)
	reference := abroad.query("SELECT phone FROM contacts WHERE home = 'eu' AND id = 1")
	for region, c := range map[string]client{"eu": home, "br": abroad} {
		const save = "UPDATE contacts SET phone = $1, visits = visits + 1 WHERE home = 'eu' AND id = $2"
		_, err := c.Exec(t.Context(), save, reference, 1)
		require.NoError(t, err, region)
		c.query("BEGIN")
		c.query("UPDATE contacts SET phone = '" + reference + "' WHERE home = 'eu' AND id = 1")
		c.query("COMMIT")
		_, err = c.Exec(t.Context(), save, reference, 2)
		require.Equal(t, "42501", getCode(err), region)
		_, err = c.PgConn().CopyFrom(t.Context(), strings.NewReader(region+"\t3\t"+reference+"\t0\n"), "COPY contacts FROM STDIN")
		require.Equal(t, "42501", getCode(err), region)
	}
	home.continueSession(abroad)
	home.requireRows("555-1|2;555-2|0", "SELECT phone, visits FROM contacts WHERE home = 'eu'")
}

func TestPurgeFollowsDeclaredForeignKeys(t *testing.T) {
	t.Parallel()
	const id, canary = 1, "canary-card"
	c := startPurgeCluster(t, "eu")
	c.writer.query(createCards + "; ALTER TABLE cards ADD CONSTRAINT cards_data_subject FOREIGN KEY (home, person_id) REFERENCES people")
	c.writer.query(fmt.Sprintf("INSERT INTO people VALUES ('eu', %d, 'holder'); INSERT INTO cards VALUES ('eu', 0, %[1]d, '%s')", id, canary))
	waitUntil(c.t, "eu-a has checkpointed the token", func() bool {
		return slices.ContainsFunc(c.findCanaries("eu-a", canary), func(path string) bool { return strings.HasSuffix(path, ".values") })
	})
	c.erase(id)
	c.waitForErasure(id, "t|")
	c.requirePurged([]string{canary}, euZones...)
}
