package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestTransactionNeedsOnlyTheHomesThatItUses(t *testing.T) {
	t.Parallel()
	const countFares = "SELECT count(*) FROM fares WHERE home = 'br' $$"
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{RTT: devcluster.RTTZalenta}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE global.rules (id int PRIMARY KEY); CREATE TABLE fares (home region, id int, PRIMARY KEY (home, id));
		CREATE PROCEDURE charge(has_surcharge boolean) LANGUAGE plpgsql AS $$ BEGIN
			INSERT INTO fares VALUES ('eu', 9), ('us', 9) ON CONFLICT DO NOTHING;
			IF has_surcharge THEN INSERT INTO fares VALUES ('br', 9); END IF;
		END $$`)

	t.Run("one key commits a global or a homed write", func(t *testing.T) {
		const setKey = "SET domicile.idempotency_key = 'shared';"
		first, second := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
		ticket := first.abandonWrite(setKey + "INSERT INTO global.rules VALUES (1)")
		_, err := second.queryAvailable(setKey + "INSERT INTO fares VALUES ('eu', 1)")
		require.Contains(t, []string{"55P03", "22023", "<nil>"}, getCode(err))
		if status := first.awaitFinalStatus(ticket); err == nil {
			require.Equal(t, "aborted", status)
			second.query("DELETE FROM fares WHERE home = 'eu' AND id = 1")
		} else if status == "aborted" {
			first.query(setKey + "INSERT INTO global.rules VALUES (1)")
		}
		second.requireCode(map[bool]string{true: "23505", false: "22023"}[err == nil], setKey+"INSERT INTO fares VALUES ('eu', 1)")
	})

	t.Run("ROLLBACK TO undoes a refused mix of global and homed writes", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		writes := []string{"INSERT INTO fares VALUES ('eu', 2)", "INSERT INTO global.rules VALUES (2)", "INSERT INTO fares VALUES ('eu', 3)"}
		for i := range 2 {
			session.query("BEGIN;" + writes[i] + "; SAVEPOINT a")
			session.requireCode("0A000", writes[i+1])
			session.query("ROLLBACK TO a; COMMIT")
		}
		session.requireRows("2|2", "SELECT f.id, r.id FROM fares f, global.rules r WHERE home = 'eu' AND r.id > 1")
	})

	t.Run("a token after SAVEPOINT", func(t *testing.T) {
		reader, writer := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
		reader.query("BEGIN; SAVEPOINT a")
		writer.query("INSERT INTO fares VALUES ('eu', 4)")
		reader.continueSession(writer)
		reader.requireRows("4", "SELECT id FROM fares WHERE home = 'eu' AND id = 4")
	})

	t.Run("a stronger read mode needs a new snapshot", func(t *testing.T) {
		const read = "SELECT id FROM fares WHERE home = 'eu' AND id = 5"
		unread, outdated := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		unread.query("BEGIN; SET domicile.read_mode = stale; SELECT 1")
		outdated.query("BEGIN; SET domicile.read_mode = stale;" + read)
		connect(t, cluster, "eu-b").query("INSERT INTO fares VALUES ('eu', 5)")
		unread.requireRows("5", "RESET domicile.read_mode;"+read)
		outdated.requireCode("25001", "RESET domicile.read_mode;"+read)
	})

	t.Run("a forward setval restarts no other region", func(t *testing.T) {
		eu, us := connect(t, cluster, "eu-a"), connect(t, cluster, "us-a")
		eu.query("CREATE SEQUENCE blocks")
		for _, step := range [][3]string{
			{"1", "1", "1000000001"},
			{"setval('blocks', nextval('blocks') + 100)", "103", "1000000002"},
			{"setval('blocks', 500, false)", "500", "1000000003"},
			{"setval('blocks', 1000000010)", "3000000001", "1000000011"},
			{"setval('blocks', 7)", "8", "1000000012"},
			{"setval('blocks', 1, false)", "1", "1000000001"},
			{"setval('blocks', 20), nextval('blocks')", "22", "1000000002"},
		} {
			eu.query("SELECT " + step[0])
			us.continueSession(eu)
			require.Equal(t, step, [3]string{step[0], eu.query("SELECT nextval('blocks')"), us.query("SELECT nextval('blocks')")})
		}
	})

	t.Run("a setval that may still apply gets 40003", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		session.query("CREATE SEQUENCE tickets")
		ticket := session.abandonWrite("SELECT setval('tickets', 70)")
		drawn := session.query("SELECT nextval('tickets')")
		require.Equal(t, map[string]string{"committed": "71", "aborted": "1"}[session.awaitFinalStatus(ticket)], drawn)
	})

	t.Run("an untaken branch needs no cut-off home", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		session.query("CREATE FUNCTION count_fares() RETURNS bigint LANGUAGE sql AS $$ DELETE FROM fares WHERE home = 'br' AND id = 0;" + countFares)
		session.query("SELECT count_fares()")
		require.NoError(t, cluster.Cut(t.Context(), "br", ""))
		waitUntil(t, "br is unavailable", func() bool {
			_, err := session.tryQuery("SELECT FROM fares WHERE home = 'br'")
			return getCode(err) == "55R01"
		})
		session.query("CALL charge(false)")
		_, err := session.tryQuery("CALL charge(true)")
		require.Equal(t, "55R01", getCode(err))
	})

	t.Run("stale reads of the cut-off home after DDL", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		session.query("ALTER TABLE fares ADD COLUMN note text; CREATE OR REPLACE FUNCTION count_fares() RETURNS bigint LANGUAGE sql AS $$" + countFares)
		session.query("SET domicile.read_mode = stale")
		session.requireRows("", "SELECT * FROM fares WHERE home = 'br'")
		_, err := session.tryQuery("SELECT count_fares()")
		require.Equal(t, "55R01", getCode(err))
	})
}
