package e2e

import (
	"context"
	"fmt"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/jackc/pgx/v5"
	"github.com/jackc/pgx/v5/pgconn"
	"github.com/jackc/pgx/v5/pgproto3"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/test/pgtest"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

// subscription is a PostgreSQL database that follows the publication "followed" of a cluster.
type subscription struct {
	publisher   *feedCluster
	subscriber  client
	markerCount int
}

// startSubscription runs schema in both databases. options follows CREATE PUBLICATION.
func startSubscription(t *testing.T, schema, options string) *subscription {
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	connection, err := pgx.Connect(t.Context(), pgtest.Start(t).CreateEmptyDatabase())
	require.NoError(t, err)
	s := &subscription{publisher: c, subscriber: client{t: t, Conn: connection}}
	c.query(`DROP TABLE accounts, notes`)
	s.runOnBoth(schema + `; CREATE TABLE markers (id int PRIMARY KEY)`)
	c.query(`CREATE PUBLICATION followed FOR ALL TABLES ` + options)
	s.subscriber.query(`CREATE SUBSCRIPTION subscriber CONNECTION '` + c.GetNode(c.zone).SQLURL + `' PUBLICATION followed WITH (copy_data = false)`)
	t.Cleanup(func() {
		for _, text := range []string{`ALTER SUBSCRIPTION subscriber DISABLE`, `ALTER SUBSCRIPTION subscriber SET (slot_name = NONE)`, `DROP SUBSCRIPTION subscriber`} {
			_, err := connection.Exec(context.Background(), text)
			require.NoError(t, err)
		}
		require.NoError(t, connection.Close(context.Background()))
	})
	return s
}

// awaitSubscriber returns once the subscriber has applied all earlier transactions.
func (s *subscription) awaitSubscriber(description string) {
	s.markerCount++
	s.publisher.query(fmt.Sprintf(`INSERT INTO markers VALUES (%d)`, s.markerCount))
	waitUntil(s.publisher.t, "the subscriber has applied "+description, func() bool {
		return s.subscriber.query(`SELECT count(*) FROM markers`) == fmt.Sprint(s.markerCount)
	})
}

// runOnBoth runs text on the publisher, and then on the subscriber.
func (s *subscription) runOnBoth(text string) {
	if s.publisher.query(text); s.markerCount > 0 {
		s.awaitSubscriber(text)
	}
	s.subscriber.query(text)
}

// requireReplicated runs change on the publisher, and compares the results of query.
func (s *subscription) requireReplicated(change, query string) {
	s.publisher.query(change)
	s.awaitSubscriber(change)
	require.Equal(s.publisher.t, s.publisher.query(query), s.subscriber.query(query), change)
}

func TestSubscriberAppliesTransfersOfUniqueValues(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE cars (id int PRIMARY KEY, plate text UNIQUE, email text, is_default bool);
		CREATE UNIQUE INDEX ON cars (lower(email)); CREATE UNIQUE INDEX ON cars (is_default) WHERE is_default;
		CREATE TABLE seats (label text, number int UNIQUE)`, "")
	s.subscriber.query(`ALTER TABLE cars ADD COLUMN local_note text; ALTER TABLE seats REPLICA IDENTITY FULL`)
	const listCars = `SELECT id, plate, email, is_default FROM cars ORDER BY id`
	s.requireReplicated(`INSERT INTO cars VALUES (5, 'a', NULL, false), (6, 'b', NULL, false), (7, 'c', 'x@example.com', true)`, listCars)
	s.requireReplicated(`UPDATE cars SET id = 1 WHERE id = 5`, listCars)
	s.subscriber.query(`UPDATE cars SET local_note = 'kept'`)
	for _, change := range []string{
		`UPDATE cars SET is_default = false WHERE id = 7; UPDATE cars SET is_default = true WHERE id = 1`,
		`UPDATE cars SET email = NULL WHERE id = 7; UPDATE cars SET email = 'X@example.com' WHERE id = 6`,
		`UPDATE cars SET plate = 'd' WHERE id = 7; UPDATE cars SET plate = 'c' WHERE id = 6; UPDATE cars SET plate = 'b' WHERE id = 1`,
	} {
		s.requireReplicated(change, listCars)
	}
	s.subscriber.requireRows("kept;kept;kept", `SELECT local_note FROM cars`)
	s.requireReplicated(`UPDATE cars SET plate = NULL WHERE id = 1; UPDATE cars SET plate = 'b' WHERE id = 6; UPDATE cars SET plate = 'c' WHERE id = 1`, listCars)

	const listSeats = `SELECT * FROM seats ORDER BY number`
	s.requireReplicated(`INSERT INTO seats VALUES ('a', 1), ('b', 2), ('c', 3)`, listSeats)
	s.requireReplicated(`UPDATE seats SET number = -number; UPDATE seats SET number = -number % 3 + 1`, listSeats)

	// These transactions are not buffered.
	s.requireReplicated(`DELETE FROM cars; INSERT INTO cars SELECT id, id::text FROM generate_series(1, 17000) id`, listCars)
	s.requireReplicated(`UPDATE cars SET id = -id`, listCars)
	s.requireReplicated(`UPDATE cars SET plate = NULL; UPDATE cars SET plate = (17001 + id)::text`, listCars)
}

func TestSliceSendsTheReleaseOfAUniqueValueFirst(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE TABLE cars (id int PRIMARY KEY, plate int UNIQUE); CREATE PUBLICATION half FOR TABLE cars WITH (slice = '1/2');
		INSERT INTO cars SELECT id, id * 1000 FROM generate_series(1, 100) id`)
	c.createSlot("half")
	// One page has the index entries of both transactions.
	c.query(`UPDATE cars SET id = -id WHERE id > 50`)
	c.query(`UPDATE cars SET id = -id WHERE id > 0`)
	connection := c.startStream("half", "half")
	for range 2 {
		takenPlates, releaseCount := map[string]bool{}, 0
		receiveTransaction(t, connection, func(message pglogrepl.Message) {
			switch m := message.(type) {
			case *pglogrepl.InsertMessage:
				takenPlates[string(m.Tuple.Columns[1].Data)] = true
			case *pglogrepl.DeleteMessage:
				releaseCount++
				require.NotContains(t, takenPlates, string(m.OldTuple.Columns[0].Data)+"000")
			}
		})
		require.Positive(t, releaseCount)
	}
}

func TestSubscriberRepeatsRewritesItself(t *testing.T) {
	t.Parallel()
	for _, options := range []string{"", "WITH (publish = 'insert, update, delete')"} {
		s := startSubscription(t, `CREATE TABLE cities (id int NOT NULL UNIQUE, fare numeric); CREATE TABLE zones (id int PRIMARY KEY, city_id int REFERENCES cities (id))`, options)
		const listCities = `SELECT * FROM cities ORDER BY id`
		s.requireReplicated(`INSERT INTO cities VALUES (1, 12.00), (2, 3.50)`, listCities)
		s.runOnBoth(`ALTER TABLE cities ADD PRIMARY KEY (id)`)
		s.runOnBoth(`ALTER TABLE cities ALTER fare TYPE bigint USING fare * 100`)
		s.requireReplicated(`UPDATE cities SET fare = fare + 1 WHERE id = 2`, listCities)
		s.subscriber.query(`ALTER TABLE cities ADD COLUMN token uuid`)
		s.requireReplicated(`ALTER TABLE cities ADD COLUMN token uuid DEFAULT gen_random_uuid()`, listCities)
		if options == "" {
			s.requireReplicated(`BEGIN; TRUNCATE cities, zones; ALTER TABLE cities ALTER fare TYPE int USING fare / 100; COMMIT`, listCities)
		}
	}
}

func TestConversionDuringTheInitialCopyUpdatesTheCopiedRows(t *testing.T) {
	t.Parallel()
	const rowCount = 4000 // five steps, which exceed the sockets' buffers
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE TABLE fares (id int PRIMARY KEY, amount numeric, note text); CREATE PUBLICATION copied FOR TABLE fares WITH (copy_data)`)
	for start := 0; start < rowCount; start += 500 {
		c.query(fmt.Sprintf(`INSERT INTO fares SELECT id, 12, repeat('x', 10000) FROM generate_series(%d, %d) id`, start, start+499))
	}
	c.createSlot("copying")
	connection, amounts := c.startStream("copying", "copied"), map[string]string{}
	storeAmount := func(message pglogrepl.Message) {
		switch m := message.(type) {
		case *pglogrepl.InsertMessage:
			amounts[string(m.Tuple.Columns[0].Data)] = string(m.Tuple.Columns[1].Data)
		case *pglogrepl.UpdateMessage:
			amounts[string(m.NewTuple.Columns[0].Data)] = string(m.NewTuple.Columns[1].Data)
		}
	}
	receiveTransaction(t, connection, storeAmount)
	require.Equal(t, "12", amounts["0"])
	c.query(`ALTER TABLE fares ALTER amount TYPE bigint USING amount * 100`)
	for len(amounts) < rowCount {
		receiveTransaction(t, connection, storeAmount)
	}
	for id, amount := range amounts {
		require.Equal(t, "1200", amount, "row %s", id)
	}
}

// A subscriber that has been converted while copy_pending was true may have applied the copied rows afterwards.
func TestConversionIsSentUntilTheInitialCopyIsConfirmed(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`CREATE TABLE fares (id int PRIMARY KEY, amount numeric); CREATE PUBLICATION copied FOR TABLE fares WITH (copy_data); INSERT INTO fares VALUES (1, 12)`)
	c.createSlot("copying")
	consumer := newFeedConsumer(&feedreplica.Replica{}, "copying", "copied")
	require.NoError(t, c.consumeUntil(consumer, func() bool { return consumer.TransactionCount > 0 }))
	c.requireRows("t", `SELECT copy_pending FROM pg_replication_slots`)
	c.query(`ALTER TABLE fares ALTER amount TYPE bigint USING amount * 100`)
	consumer.IsConfirming = true
	consumeTogether(t, map[*feedCluster]*feedreplica.Consumer{c: consumer})
	require.Equal(t, []string{"1200"}, consumer.Replica.ListRows("fares", "amount"))

	c.query(`ALTER TABLE fares ALTER amount TYPE numeric USING amount / 100`)
	require.NoError(t, c.consumeThrough(consumer, c.fetchCurrentLSN()))
	require.Equal(t, []string{"1200"}, consumer.Replica.ListRows("fares", "amount"))
}

func TestSubscriberAppliesAStagedTruncation(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE riders (id int PRIMARY KEY); CREATE TABLE plans (id int PRIMARY KEY);
		CREATE TABLE trips (id int PRIMARY KEY, rider_id int REFERENCES riders, plan_id int REFERENCES plans)`, "")
	const listIDs = `SELECT id FROM riders UNION ALL SELECT id FROM plans UNION ALL SELECT id FROM trips ORDER BY 1`
	s.requireReplicated(`INSERT INTO riders VALUES (1); INSERT INTO plans VALUES (2); INSERT INTO trips VALUES (3, 1, 2)`, listIDs)
	for _, text := range []string{`BEGIN`, `TRUNCATE riders, plans, trips`, `INSERT INTO riders VALUES (4)`} {
		s.publisher.query(text)
	}
	s.requireReplicated(`COMMIT`, listIDs)
}

func (c *feedCluster) startStream(slot, publication string) *pgconn.PgConn {
	connection := c.openReplication("")
	options := pglogrepl.StartReplicationOptions{PluginArgs: []string{"proto_version '1'", "publication_names '" + publication + "'"}}
	require.NoError(c.t, pglogrepl.StartReplication(c.t.Context(), connection, slot, 0, options))
	return connection
}

// receiveTransaction visits the messages of the next transaction, and returns its end.
func receiveTransaction(t *testing.T, connection *pgconn.PgConn, visit func(pglogrepl.Message)) pglogrepl.LSN {
	for ctx := newProgressContext(t); ; {
		received, err := connection.ReceiveMessage(ctx)
		require.NoError(t, err)
		require.IsType(t, &pgproto3.CopyData{}, received)
		if data := received.(*pgproto3.CopyData).Data; data[0] == pglogrepl.XLogDataByteID {
			record, err := pglogrepl.ParseXLogData(data[1:])
			require.NoError(t, err)
			message, err := pglogrepl.Parse(record.WALData)
			require.NoError(t, err)
			if commit, isCommit := message.(*pglogrepl.CommitMessage); isCommit {
				return commit.TransactionEndLSN
			}
			visit(message)
		}
	}
}

func TestStreamReadsStatusUpdatesWhileItsWriteWaits(t *testing.T) {
	t.Parallel()
	const rowBytes = 40 << 20 // more than the sockets' buffers
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.createSlot("stalled")
	c.query(`INSERT INTO notes VALUES (1, 'first')`)
	connection := c.startStream("stalled", "everything")
	endLSN := receiveTransaction(t, connection, func(pglogrepl.Message) {})
	c.query(fmt.Sprintf(`INSERT INTO notes VALUES (2, repeat('x', %d))`, rowBytes))
	waitUntil(t, "the gateway writes the row", func() bool {
		return readMetric(t, c.GetNode(c.zone), "domicile_replication_sent_bytes_total") > rowBytes
	})
	require.NoError(t, pglogrepl.SendStandbyStatusUpdate(t.Context(), connection, pglogrepl.StandbyStatusUpdate{WALWritePosition: endLSN}))
	waitUntil(t, "the LSN is confirmed", func() bool {
		return c.query(`SELECT confirmed_flush_lsn >= '`+endLSN.String()+`' FROM pg_replication_slots`) == "t"
	})
	receiveTransaction(t, connection, func(message pglogrepl.Message) {
		if insertion, isInsertion := message.(*pglogrepl.InsertMessage); isInsertion {
			require.Len(t, insertion.Tuple.Columns[1].Data, rowBytes)
		}
	})
}

func TestTableThatIsPublishedAfterItsTruncationAwaitsOtherSlots(t *testing.T) {
	t.Parallel()
	eu := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	eu.query(`CREATE PUBLICATION growing; CREATE PUBLICATION empty`)
	us := eu.withZone("us-a")
	us.createSlot("from_us")
	merged := &feedreplica.Replica{}
	extended, switched := newFeedConsumer(merged, "extended", "growing"), newFeedConsumer(&feedreplica.Replica{}, "switched", "empty")
	fromUS := newFeedConsumer(merged, "from_us", "everything")
	extended.IsConfirming, switched.IsConfirming, fromUS.IsConfirming = true, true, true
	eu.createSlot("extended")
	eu.createSlot("switched")
	eu.query(`TRUNCATE accounts`)
	eu.query(`ALTER PUBLICATION growing ADD TABLE accounts`)
	require.NoError(t, eu.consumeThrough(switched, eu.fetchCurrentLSN()))
	eu.query(`INSERT INTO accounts VALUES ('eu', 1, NULL, 0), ('us', 1, NULL, 0)`)
	switched.Publication = "everything"
	eu.requireHeldBack(extended, 0)
	eu.requireHeldBack(switched, 0)
	consumeTogether(t, map[*feedCluster]*feedreplica.Consumer{eu: extended, us: fromUS})
	require.Equal(t, []string{"eu|1", "us|1"}, merged.ListRows("accounts", "home", "id"))
}

func TestSlotSendsTheMessagesOfVersion4DuringAnUpgrade(t *testing.T) {
	t.Parallel()
	options := devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}}, Executable: devtest.BuildReleaseExecutable(t, "a83b7af")}
	c := &feedCluster{Cluster: devtest.Start(t, options), client: client{t: t}}
	applyFault(t, c.Kill, "eu-b")
	require.NoError(t, c.WithExecutable(devtest.BuildExecutable(t)).Up(newProgressContext(t)))
	c.selectZone("eu-a")
	c.query(`CREATE TABLE cars (id int, plate int UNIQUE); CREATE PUBLICATION everything FOR ALL TABLES; INSERT INTO cars VALUES (5, 1)`)
	c.createSlot("compared")
	for _, text := range []string{`ALTER TABLE cars ADD PRIMARY KEY (id)`, `UPDATE cars SET id = 1`, `ALTER TABLE cars ALTER plate TYPE bigint USING plate * 2`} {
		c.query(text)
	}
	listMessages := func(zone string) (messages []string) {
		c.selectZone(zone)
		waitUntil(t, "the slot is free", func() bool { return c.query(`SELECT active FROM pg_replication_slots`) == "f" })
		connection := c.startStream("compared", "everything")
		for range 4 {
			endLSN := receiveTransaction(t, connection, func(message pglogrepl.Message) { messages = append(messages, message.Type().String()) })
			messages = append(messages, endLSN.String())
		}
		_, err := pglogrepl.SendStandbyCopyDone(t.Context(), connection)
		require.NoError(t, err)
		return messages
	}
	require.Equal(t, listMessages("eu-a"), listMessages("eu-b"))
}
