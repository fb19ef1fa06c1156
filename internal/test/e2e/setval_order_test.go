package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSetvalPrecedesDrawsUnlocksAndCommit(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "us", "br"}}})
	connect(t, cluster, "eu-a").query(`CREATE TABLE orders (home region, id serial, PRIMARY KEY (home, id));
		CREATE TABLE stock (id int PRIMARY KEY, amount int CHECK (amount >= 0)); INSERT INTO stock VALUES (1, 0);
		CREATE TABLE parts (id int REFERENCES stock); CREATE TABLE draws (id serial);
		CREATE SEQUENCE ranges; CREATE SEQUENCE unreached; CREATE SEQUENCE migrated; CREATE SEQUENCE seeded; CREATE SEQUENCE unrelated;
		CREATE PROCEDURE seed_orders() LANGUAGE plpgsql AS $$ BEGIN INSERT INTO orders VALUES ('eu', -1); PERFORM setval('seeded', 5000); END $$`)

	t.Run("a draw after setval is reserved", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		_, err := session.queryAcrossWrite(cluster, "SELECT FROM stock; SELECT setval('draws_id_seq', 3); INSERT INTO draws DEFAULT VALUES;"+barrierStatement,
			"INSERT INTO draws SELECT nextval('draws_id_seq') FROM generate_series(1, 5)")
		require.NoError(t, err)
		session.requireRows("6|1|6|t", "SELECT count(DISTINCT id), min(id), max(id), max(id) < nextval('draws_id_seq') FROM draws")
	})

	t.Run("the next holder of a lock sees the setval", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		_, err := session.queryAcrossWrite(cluster, "SELECT pg_advisory_lock(5), setval('ranges', nextval('ranges') + 99), pg_advisory_unlock(5);"+barrierStatement,
			"SELECT pg_advisory_xact_lock(5); INSERT INTO stock VALUES (2, nextval('ranges'))")
		require.NoError(t, err)
		session.requireRows("101", "SELECT amount FROM stock WHERE id = 2")
	})

	t.Run("a retry with more draws between two calls of setval", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		session.query("CREATE SEQUENCE labels; CREATE TABLE labeled (id int)")
		_, err := session.queryAcrossWrite(cluster, `SELECT setval('labels', 100); INSERT INTO labeled SELECT nextval('labels') FROM stock WHERE id IN (1, 3);
			SELECT setval('labels', 5), nextval('labels');`+barrierStatement, "INSERT INTO stock VALUES (3, 0)")
		require.NoError(t, err)
		session.requireRows("101|102|7", "SELECT min(id), max(id), nextval('labels') FROM labeled")
	})

	t.Run("a setval after a failed statement does not run", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		for statement, code := range map[string]string{
			"INSERT INTO stock VALUES (1, 0)":                   "23505",
			"UPDATE stock SET amount = amount - 1 WHERE id = 1": "23514",
			"INSERT INTO parts VALUES (9)":                      "23503",
		} {
			session.requireCode(code, statement+"; SELECT setval('unreached', 5000)")
			session.requireCode(code, statement+"; SELECT setval('unreached', 5000), nextval('unreached')")
		}
		session.requireCode("23514", "ALTER TABLE stock ADD CHECK (id > 1); SELECT setval('unreached', 5000)")
		session.requireRows("1", "SELECT nextval('unreached')")
	})

	t.Run("a setval in a staged schema change", func(t *testing.T) {
		session := connect(t, cluster, "eu-a")
		session.query("ALTER TABLE stock ADD CHECK (id > 0); SELECT setval('migrated', 10)")
		session.requireRows("11", "SELECT nextval('migrated')")
		session.query("CREATE INDEX ON stock (amount); INSERT INTO stock VALUES (30, 0); SELECT setval('migrated', max(id)) FROM stock")
		session.requireRows("31", "SELECT nextval('migrated')")
		session.requireRows("8", "CREATE TABLE seats (id serial); SELECT setval('seats_id_seq', 7); INSERT INTO seats DEFAULT VALUES RETURNING id")
		session.requireRows("9", "SELECT nextval('seats_id_seq')")
	})

	t.Run("a cut", func(t *testing.T) {
		session, caller := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		session.query("SET statement_timeout = 1000")
		require.NoError(t, cluster.Cut(t.Context(), "eu", ""))
		caller.query("CALL domicile.defer('seed_orders')")
		_, err := session.tryQuery("SELECT setval('unrelated', 100)")
		require.Error(t, err)
		t.Run("blocks no draw from another sequence", func(t *testing.T) {
			writer := client{t, session.Conn}
			writer.query("SET statement_timeout = '30s'")
			writer.query("INSERT INTO orders (home) VALUES ('eu')")
		})
		t.Run("commits no deferred call without its setval", func(t *testing.T) {
			reader := connect(t, cluster, "eu-a")
			const draw = "SELECT nextval('seeded') FROM orders WHERE home = 'eu' AND id = -1"
			// The call commits in the cut only if its gateway has not detected that.
			drawnInCut := reader.query(draw)
			require.NoError(t, cluster.Heal(t.Context()))
			reader.awaitEmptyQueues()
			require.Contains(t, []string{"|5001", "5001|5002"}, drawnInCut+"|"+reader.query(draw))
		})
	})
}
