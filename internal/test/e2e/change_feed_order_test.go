package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

func TestSlotSendsTheChangesOfStatementsInOrder(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2})
	c.query(`CREATE TABLE outbox (id int PRIMARY KEY, event text); INSERT INTO accounts VALUES ('eu', 1, NULL, 10)`)
	c.createSlot("ordered")
	connection := c.startStream("ordered", "everything")
	formatTuple := func(tuple *pglogrepl.TupleData) string {
		var texts []string
		for _, column := range tuple.Columns {
			texts = append(texts, strings.SplitN(string(column.Data), ":", 2)[0])
		}
		return strings.Join(texts, "|")
	}
	requireMessages := func(expected string, requests ...string) {
		for _, request := range requests {
			c.query(request)
		}
		var messages []string
		receiveTransaction(t, connection, func(message pglogrepl.Message) {
			switch m := message.(type) {
			case *pglogrepl.InsertMessage:
				messages = append(messages, "+"+formatTuple(m.Tuple))
			case *pglogrepl.UpdateMessage:
				messages = append(messages, "="+formatTuple(m.NewTuple))
			case *pglogrepl.DeleteMessage:
				messages = append(messages, "-"+formatTuple(m.OldTuple))
			}
		})
		require.Equal(t, expected, strings.Join(messages, " "), requests)
	}
	requireMessages("+2|b +1|a -1| -2|", `INSERT INTO outbox VALUES (2, 'b'), (1, 'a'); DELETE FROM outbox`)
	requireMessages("+1|a", `INSERT INTO outbox VALUES (1, 'a')`)
	requireMessages("-1| +1|c", `BEGIN`, `DELETE FROM outbox`, `SAVEPOINT s`, `INSERT INTO outbox VALUES (1, 'undone')`, `ROLLBACK TO s`, `INSERT INTO outbox VALUES (1, 'c')`, `COMMIT`)
	requireMessages("+3|d -3|", `DO $$ BEGIN INSERT INTO outbox VALUES (3, 'd');
		BEGIN UPDATE outbox SET event = 'undone' WHERE id = 3; RAISE 'failure'; EXCEPTION WHEN others THEN DELETE FROM outbox WHERE id = 3; END; END $$`)
	// A bounded add is in no list, and follows it.
	requireMessages("+4|e -4| =eu|1||11", `UPDATE accounts SET balance = balance + 1 WHERE home = 'eu' AND id = 1; INSERT INTO outbox VALUES (4, 'e'); DELETE FROM outbox WHERE id = 4`)
	requireMessages("+eu|2|ref|0 -eu|2||", `INSERT INTO accounts VALUES ('eu', 2, '`+feedCanary+`', 0); DELETE FROM accounts WHERE home = 'eu' AND id = 2`)
	// A rollback writes the earlier row again, which is no update.
	requireMessages("+6|f", `BEGIN`, `SAVEPOINT a`, `SAVEPOINT b`, `UPDATE outbox SET event = 'undone'`, `ROLLBACK TO b`, `ROLLBACK TO a`, `INSERT INTO outbox VALUES (6, 'f')`, `COMMIT`)
	requireMessages("=6|f", `DO $$ BEGIN UPDATE outbox SET event = event WHERE id = 6;
		BEGIN DELETE FROM outbox; UPDATE accounts SET balance = balance + 1 WHERE home = 'eu' AND id = 1; RAISE 'failure'; EXCEPTION WHEN others THEN NULL; END; END $$`)
	requireMessages("=eu|1||13", `DO $$ BEGIN UPDATE accounts SET balance = balance + 2 WHERE home = 'eu' AND id = 1;
		BEGIN UPDATE accounts SET balance = 0 WHERE home = 'eu' AND id = 1; RAISE 'failure'; EXCEPTION WHEN others THEN NULL; END; END $$`)
	requireMessages("-6|", `BEGIN; SAVEPOINT s; DELETE FROM outbox; ROLLBACK TO s; COMMIT`, `DELETE FROM outbox WHERE id = 6`)
	requireMessages("+5|shared-event -5|", `INSERT INTO outbox VALUES (5, 'shared-' || 'event'); DELETE FROM outbox WHERE id = 5`)
	waitForCheckpoints(t, c.Cluster, 2)
	var fileNames []string
	for _, node := range c.ReadManifest().Nodes {
		require.Empty(t, listFilesWith(t, node.DataDirectory+"/changes", feedCanary))
		require.Empty(t, listFilesWith(t, node.DataDirectory+"/rows", "shared-event"))
		fileNames = append(fileNames, listFilesWith(t, node.DataDirectory+"/changes", "shared-event")...)
	}
	require.NotEmpty(t, fileNames)
}

func TestSubscriberExchangesUniqueValuesByUpdatesAlone(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE cars (id int PRIMARY KEY, plate text UNIQUE)`, "WITH (publish = 'insert, update')")
	const listCars = `SELECT * FROM cars ORDER BY id`
	s.requireReplicated(`INSERT INTO cars VALUES (1, 'a'), (2, 'b')`, listCars)
	s.requireReplicated(`UPDATE cars SET plate = NULL WHERE id = 1; UPDATE cars SET plate = 'a' WHERE id = 2; UPDATE cars SET plate = 'b' WHERE id = 1`, listCars)
	s.requireReplicated(`ALTER TABLE cars DROP CONSTRAINT cars_plate_key;
		UPDATE cars SET plate = NULL WHERE id = 1; UPDATE cars SET plate = 'b' WHERE id = 2; UPDATE cars SET plate = 'a' WHERE id = 1; CREATE UNIQUE INDEX plates ON cars (plate)`, listCars)
	s.requireReplicated(`BEGIN; DROP INDEX plates; UPDATE cars SET plate = 'c' WHERE id = 2; UPDATE cars SET plate = 'b' WHERE id = 1; COMMIT`, listCars)
}

// As with PostgreSQL, a subscriber runs a rewrite after the statements that precede it, and before those that follow.
func TestSubscriberRepeatsRewritesBesideStatements(t *testing.T) {
	t.Parallel()
	const convertAmount, convertTax = `ALTER TABLE fares ALTER amount TYPE bigint USING amount * 100`, `ALTER TABLE fares ALTER tax TYPE bigint USING tax * 100`
	const addKey, listFares = `ALTER TABLE fares ADD PRIMARY KEY (id)`, `SELECT id, amount, tax FROM fares ORDER BY id`
	s := startSubscription(t, `CREATE TABLE fares (id int NOT NULL UNIQUE, amount numeric, tax numeric, note text);
		CREATE TABLE trips (id int PRIMARY KEY, fare_id int REFERENCES fares (id))`, "")
	s.subscriber.query(`ALTER TABLE fares REPLICA IDENTITY FULL`)
	s.requireReplicated(`INSERT INTO fares SELECT id, 1.25 * id, 0.5 FROM generate_series(1, 20) id`, listFares)
	for _, test := range []struct{ before, rewrite, after string }{
		{before: `DELETE FROM fares WHERE id = 1; UPDATE fares SET amount = 7.5 WHERE id = 2; INSERT INTO fares VALUES (21, 0.75, 1)`, rewrite: convertAmount},
		{before: `DELETE FROM fares WHERE id = 3; UPDATE fares SET tax = 2.5 WHERE id = 4; INSERT INTO fares VALUES (22, 1, 1)`, rewrite: addKey},
		{rewrite: convertAmount + "; " + convertTax + "; ALTER TABLE fares DROP note"},
		{before: `UPDATE fares SET tax = tax + 1 WHERE id = 5`, rewrite: convertTax + "; " + convertTax},
		{rewrite: convertAmount, after: `UPDATE fares SET amount = amount + 1 WHERE id = 6; DELETE FROM fares WHERE id = 7; INSERT INTO fares VALUES (23, 1, 1)`},
	} {
		if test.after != "" {
			s.subscriber.query(test.rewrite)
		}
		s.publisher.query(fmt.Sprintf(`BEGIN; %s; %s; %s; COMMIT`, test.before, test.rewrite, test.after))
		if s.awaitSubscriber(test.rewrite); test.after == "" {
			s.subscriber.query(test.rewrite)
		}
		require.Equal(t, s.publisher.query(listFares), s.subscriber.query(listFares), test)
	}

	// The updates for a volatile default leave a converted column unchanged.
	s.subscriber.query(`ALTER TABLE fares ADD token uuid`)
	s.publisher.query(convertTax + `, ADD token uuid DEFAULT gen_random_uuid()`)
	s.awaitSubscriber("the default")
	s.subscriber.query(convertTax)
	s.requireReplicated(`SELECT`, `SELECT * FROM fares ORDER BY id`)
}

func TestAddedPrimaryKeyNeedsNoTruncation(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE TABLE cards (home region, id int); CREATE PUBLICATION archive FOR TABLE cards, notes WITH (publish = 'insert')`)
	c.createSlot("archive")
	c.query(`INSERT INTO cards VALUES ('eu', 1), ('world', 2); INSERT INTO notes VALUES (1)`)
	c.query(`ALTER TABLE cards ADD PRIMARY KEY (home, id); INSERT INTO notes VALUES (2); ALTER TABLE notes ADD PRIMARY KEY (id); INSERT INTO notes VALUES (3)`)
	archive := newFeedConsumer(&feedreplica.Replica{}, "archive", "archive")
	require.NoError(t, c.consumeThrough(archive, c.fetchCurrentLSN()))
	c.requireEqualRows(archive.Replica, "cards", "id")
	c.requireEqualRows(archive.Replica, "notes", "id")
}

func TestAddedPrimaryKeyMovesNoRowToASlotThatCannotSendIt(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	c.query(`CREATE TABLE cards (home region, id int); CREATE TABLE unused (home region, id int); CREATE PUBLICATION homed FOR TABLE cards, unused WITH (publish = 'insert, update, delete');
		CREATE PUBLICATION half FOR TABLE notes, unused WITH (publish = 'insert', slice = '1/2')`)
	c.createSlot("homed")
	c.query(`INSERT INTO cards VALUES ('eu', 1), ('us', 2); INSERT INTO notes SELECT generate_series(1, 200)`)
	c.query(`ALTER TABLE unused ADD PRIMARY KEY (home, id)`)
	c.query(`BEGIN; CREATE TABLE created (home region, id int); ALTER PUBLICATION homed ADD TABLE created; INSERT INTO created VALUES ('us', 1); ALTER TABLE created ADD PRIMARY KEY (home, id); COMMIT`)
	c.requireCode("55000", `ALTER TABLE notes ADD PRIMARY KEY (id)`)
	c.requireCode("55000", `ALTER TABLE cards ADD PRIMARY KEY (home, id)`)
	c.requireCode("55000", `DELETE FROM cards WHERE id = 1; ALTER TABLE cards ADD PRIMARY KEY (home, id)`)
	const publishAll, omitTruncation = `ALTER PUBLICATION homed SET (publish = 'insert, update, delete, truncate');`, `ALTER PUBLICATION homed SET (publish = 'insert, update, delete');`
	c.requireCode("55000", publishAll+`ALTER TABLE cards ADD PRIMARY KEY (home, id); INSERT INTO cards VALUES ('eu', 3);`+omitTruncation)
	for _, request := range []string{`BEGIN`, publishAll, `ALTER TABLE cards ADD PRIMARY KEY (home, id)`, `INSERT INTO cards VALUES ('eu', 3)`, omitTruncation} {
		c.query(request)
	}
	c.requireCode("55000", `COMMIT`)
	c.query(`CREATE TABLE tokens (id int); ALTER PUBLICATION homed ADD TABLE tokens; INSERT INTO tokens VALUES (1)`)
	c.query(publishAll + `TRUNCATE tokens;` + omitTruncation + `ALTER TABLE tokens ADD PRIMARY KEY (id); INSERT INTO tokens VALUES (2)`)
	c.query(publishAll + `ALTER TABLE cards ADD PRIMARY KEY (home, id)`)
	consumer := newFeedConsumer(&feedreplica.Replica{}, "homed", "homed")
	require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	require.Equal(t, []string{"1"}, consumer.Replica.ListRows("cards", "id"))
	require.Equal(t, []string{"2"}, consumer.Replica.ListRows("tokens", "id"))
}

func TestAddedPrimaryKeyEndsAnInitialCopyThatCannotTruncate(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE PUBLICATION archive FOR TABLE notes WITH (publish = 'insert', copy_data)`)
	// These five steps exceed the sockets' buffers.
	for range 8 {
		c.query(`INSERT INTO notes SELECT NULL, repeat('x', 10000) FROM generate_series(1, 500)`)
	}
	c.query(`ALTER TABLE notes ADD token uuid DEFAULT gen_random_uuid()`)
	c.createSlot("archive")
	connection := c.startStream("archive", "archive")
	receiveTransaction(t, connection, func(pglogrepl.Message) {})
	c.query(`ALTER TABLE notes ADD PRIMARY KEY (token)`)
	require.NoError(t, connection.Close(t.Context()))
	err := c.consumeThrough(newFeedConsumer(&feedreplica.Replica{}, "archive", "archive"), c.fetchCurrentLSN())
	require.ErrorContains(t, err, `must send the rows of table "notes" again`)
}
