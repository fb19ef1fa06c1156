package e2e

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const discardedAttemptSchema = `
CREATE TABLE vouchers (id int PRIMARY KEY);
CREATE TABLE gifts (id int GENERATED ALWAYS AS IDENTITY (START 1000) PRIMARY KEY);
CREATE TABLE orders (id serial PRIMARY KEY, kind text);
CREATE TABLE items (request text PRIMARY KEY, current_id bigint, last_id bigint);
CREATE SEQUENCE tickets;
CREATE PROCEDURE create_order(p text) LANGUAGE plpgsql AS $$ BEGIN
	IF EXISTS (SELECT FROM vouchers WHERE id = 1) THEN INSERT INTO orders (kind) VALUES ('gift'); INSERT INTO gifts DEFAULT VALUES; END IF;
	INSERT INTO orders (kind) VALUES (p);
	INSERT INTO items VALUES (p, currval('orders_id_seq'), lastval());
END $$;
CREATE FUNCTION claim_voucher() RETURNS void LANGUAGE plpgsql AS $$ BEGIN
	DELETE FROM vouchers WHERE id = 1;
	IF FOUND THEN
		PERFORM nextval('tickets'), setval('tickets', 5000), set_config('application_name', 'claimed', false), pg_advisory_lock(1), pg_advisory_unlock(2);
	END IF;
END $$`

func TestDiscardedAttemptLeavesNoSessionState(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}})
	connect(t, cluster, "eu-a").query(discardedAttemptSchema)
	openSessions := func(t *testing.T) (session, observer client) {
		session, observer = connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
		session.query("INSERT INTO vouchers VALUES (1) ON CONFLICT DO NOTHING")
		return session, observer
	}
	requireOwnOrderID := func(session client, request string) {
		session.requireRows("t|t|t", `SELECT current_id = id, last_id = id, lastval() = id FROM items JOIN orders ON kind = request WHERE request = '`+request+"'")
	}

	t.Run("currval in a retry", func(t *testing.T) {
		session, _ := openSessions(t)
		_, err := session.queryAcrossWrite(cluster, "CALL create_order('retry');"+barrierStatement, "DELETE FROM vouchers")
		require.NoError(t, err)
		requireOwnOrderID(session, "retry")
	})

	t.Run("currval at COMMIT", func(t *testing.T) {
		session, observer := openSessions(t)
		for _, write := range []string{"DELETE FROM vouchers", "INSERT INTO vouchers VALUES (1)"} {
			session.query("BEGIN; CALL create_order('" + write + "')")
			observer.query(write)
			session.query("COMMIT")
			requireOwnOrderID(session, write)
		}
	})

	t.Run("a skipped draw changes no later ID at COMMIT", func(t *testing.T) {
		session, observer := openSessions(t)
		ticket := session.query("BEGIN; CALL create_order('skipped'); SELECT nextval('tickets')")
		observer.query("DELETE FROM vouchers")
		session.requireRows(ticket, "COMMIT; SELECT lastval()")
	})

	for name, discardAttempt := range map[string]func(*testing.T, client){
		"effects of a branch that the retry skips": func(t *testing.T, session client) {
			_, err := session.queryAcrossWrite(cluster, "SELECT claim_voucher();"+barrierStatement, "DELETE FROM vouchers")
			require.NoError(t, err)
		},
		"effects that only the replay skips": func(t *testing.T, session client) {
			_, err := session.queryAcrossWrite(cluster, "SELECT FROM vouchers WHERE id = 1;"+barrierStatement+"; SELECT claim_voucher()", "DELETE FROM vouchers")
			require.NoError(t, err)
		},
		"effects after a failed INSERT": func(_ *testing.T, session client) {
			session.requireCode("23505", "INSERT INTO vouchers VALUES (1); SELECT setval('tickets', 5000)")
			session.requireCode("23505", "INSERT INTO vouchers VALUES (1); SELECT claim_voucher()")
		},
	} {
		t.Run(name, func(t *testing.T) {
			session, observer := openSessions(t)
			session.query("SELECT setval('tickets', 7), pg_advisory_lock(2)")
			discardAttempt(t, session)
			session.requireRows("7|", "SELECT currval('tickets'), current_setting('application_name')")
			observer.requireRows("t|t|f", "SELECT nextval('tickets') < 5000, pg_try_advisory_xact_lock(1), pg_try_advisory_xact_lock(2)")
		})
	}

	t.Run("effects that a retry repeats", func(t *testing.T) {
		session, observer := openSessions(t)
		rows, err := session.queryAcrossWrite(cluster, "CALL create_order('repeat');"+barrierStatement+
			"; SELECT pg_advisory_lock(3); SELECT setval('tickets', 20), nextval('tickets'), nextval('tickets')", "DELETE FROM vouchers")
		require.NoError(t, err)
		require.Equal(t, "20|21|22", rows)
		observer.requireRows("23", "SELECT nextval('tickets')")
		session.requireRows("t|f", "SELECT pg_advisory_unlock(3), pg_advisory_unlock(3)")
	})

	t.Run("effects before a failed INSERT stay", func(t *testing.T) {
		session, observer := openSessions(t)
		observer.query("SELECT pg_advisory_lock(5)")
		session.query("SET lock_timeout = '5s'")
		session.requireCode("23505", "SELECT setval('tickets', 30), pg_advisory_lock(4); INSERT INTO vouchers VALUES (1); SELECT pg_advisory_lock(5)")
		observer.requireRows("31|f", "SELECT nextval('tickets'), pg_try_advisory_xact_lock(4)")
	})

	t.Run("setval precedes the draws for a new column", func(t *testing.T) {
		session, _ := openSessions(t)
		session.query("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
		session.query("DELETE FROM vouchers; SELECT setval('tickets', 40); ALTER TABLE seats ADD COLUMN ticket int DEFAULT nextval('tickets')")
		session.requireRows("41|t", "SELECT ticket, nextval('tickets') > 41 FROM seats")
	})

	t.Run("a failed statement before ROLLBACK TO", func(t *testing.T) {
		session, _ := openSessions(t)
		session.query("BEGIN; SAVEPOINT a")
		session.requireCode("0A000", "SELECT set_config('TimeZone', 'Asia/Tokyo', true), nextval('tickets'), nextval('tickets'), 'NaN'::numeric::int")
		session.query("ROLLBACK TO a")
		session.requireRows("Asia/Tokyo|t", "SELECT set_config('TimeZone', 'Asia/Tokyo', true), nextval('tickets') = currval('tickets')")
		session.requireRows("Asia/Tokyo", "SHOW TimeZone")
		session.query("DELETE FROM vouchers; COMMIT")
	})

	t.Run("an error of a state that never existed", func(t *testing.T) {
		session, _ := openSessions(t)
		session.query(`CREATE TABLE halves (id int PRIMARY KEY, amount int); INSERT INTO halves VALUES (1, 0), (2, 0);
			CREATE FUNCTION measure_imbalance() RETURNS int LANGUAGE plpgsql AS $$ DECLARE first int; BEGIN
				SELECT amount INTO first FROM halves WHERE id = 1;
				PERFORM ` + barrierCalls + `;
				DELETE FROM vouchers WHERE id = 1;
				RETURN abs(first - (SELECT amount FROM halves WHERE id = 2));
			END $$`)
		for _, text := range []string{
			"SELECT length(repeat('x', 2000000000 * measure_imbalance()))",
			"SELECT (CASE measure_imbalance() WHEN 0 THEN '0' ELSE 'NaN' END)::numeric::int",
		} {
			rows, err := session.queryAcrossWrite(cluster, text, "UPDATE halves SET amount = amount + 1")
			require.NoError(t, err, text)
			require.Equal(t, "0", rows)
		}
	})
}
