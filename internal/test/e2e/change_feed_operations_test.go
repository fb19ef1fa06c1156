package e2e

import (
	"fmt"
	"strings"
	"testing"

	"github.com/jackc/pglogrepl"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/feedreplica"
)

func TestPublicationsSelectKeyUpdatesAsUpdates(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE products (code text PRIMARY KEY, barcode int UNIQUE)`, "WITH (publish = 'insert, update')")
	const listProducts = `SELECT * FROM products ORDER BY code`
	s.requireReplicated(`INSERT INTO products VALUES ('old', 1), ('plain', NULL)`, listProducts)
	s.requireReplicated(`UPDATE products SET code = 'renamed' WHERE code = 'plain'`, listProducts)
	s.requireReplicated(`UPDATE products SET code = 'new' WHERE code = 'old'`, listProducts)
}

func TestSlotSendsTheChangesThatPrecedeATruncationOrADrop(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE events (id int PRIMARY KEY)`, "WITH (publish = 'insert')")
	s.publisher.createSlot("complete")
	s.publisher.query(`INSERT INTO events VALUES (1); TRUNCATE events; INSERT INTO events VALUES (2); TRUNCATE events; INSERT INTO events VALUES (3)`)
	complete := newFeedConsumer(&feedreplica.Replica{}, "complete", "everything")
	require.NoError(t, s.publisher.consumeThrough(complete, s.publisher.fetchCurrentLSN()))
	require.Equal(t, []string{"3"}, complete.Replica.ListRows("events", "id"))
	s.publisher.query(`BEGIN; INSERT INTO events VALUES (4); DROP TABLE events; COMMIT`)
	s.awaitSubscriber("the drop")
	s.subscriber.requireRows("1,2,3,4", `SELECT string_agg(id::text, ',' ORDER BY id) FROM events`)
}

func TestSlotUsesTheNamesAndPublicationsOfEachStatement(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu"}})
	c.query(`DROP PUBLICATION everything; CREATE TABLE seats (id int PRIMARY KEY, number int); CREATE TABLE markers (id serial); CREATE PUBLICATION followed FOR TABLE seats, markers`)
	c.createSlot("followed")
	connection, relations := c.startStream("followed", "followed"), map[uint32]string{}
	const unpublish, publish = `ALTER PUBLICATION followed DROP TABLE seats`, `ALTER PUBLICATION followed ADD TABLE seats`
	for _, test := range []struct{ request, expected string }{
		{`INSERT INTO seats VALUES (1, 1); ` + unpublish + `; INSERT INTO seats VALUES (2, 2)`, "+seats(id,number)1"},
		{`UPDATE seats SET number = number + 1 WHERE id = 2; ` + publish + `; INSERT INTO seats VALUES (3, 3)`, "+seats(id,number)3"},
		{unpublish + `; DELETE FROM seats WHERE id = 2; UPDATE seats SET number = 0; ` + publish, ""},
		{`UPDATE seats SET number = number + 1 WHERE id = 1; ALTER PUBLICATION followed SET (publish = 'delete'); UPDATE seats SET number = 5; DELETE FROM seats WHERE id = 3;
			ALTER PUBLICATION followed SET (publish = 'insert, update, delete, truncate')`, "=seats(id,number)1 -seats(id,number)3"},
		{`SAVEPOINT s; ` + unpublish + `; DELETE FROM seats; ROLLBACK TO s; INSERT INTO seats VALUES (4, 4); ALTER TABLE seats RENAME number TO code; INSERT INTO seats VALUES (5, 5)`,
			"+seats(id,number)4 +seats(id,code)5"},
		{`DELETE FROM seats WHERE id = 4; ALTER TABLE seats RENAME TO places; DELETE FROM places WHERE id = 5`, "-seats(id,code)4 -places(id,code)5"},
		{`INSERT INTO places VALUES (6, 6); TRUNCATE places RESTART IDENTITY; INSERT INTO places VALUES (7, 7); ALTER TABLE places RENAME TO seats; ALTER TABLE seats DROP code`,
			"T2places(id,code) +places(id,code)7"},
		{`TRUNCATE seats; INSERT INTO seats VALUES (7); ` + unpublish, "T0seats(id) +seats(id)7"},
		{`TRUNCATE seats; ` + publish, ""},
		{`INSERT INTO seats VALUES (8); ` + unpublish + `; TRUNCATE seats; ` + publish, "+seats(id)8"},
		{`TRUNCATE seats; ` + unpublish, "T0seats(id)"},
	} {
		c.query(`BEGIN; ` + test.request + `; COMMIT`)
		c.query(`INSERT INTO markers DEFAULT VALUES`)
		var messages []string
		addMessage := func(prefix string, oid uint32, tuple *pglogrepl.TupleData) {
			messages = append(messages, prefix+relations[oid]+string(tuple.Columns[0].Data))
		}
		for len(messages) == 0 || !strings.HasPrefix(messages[len(messages)-1], "+markers") {
			receiveTransaction(t, connection, func(message pglogrepl.Message) {
				switch m := message.(type) {
				case *pglogrepl.RelationMessage:
					var names []string
					for _, column := range m.Columns {
						names = append(names, column.Name)
					}
					relations[m.RelationID] = m.RelationName + "(" + strings.Join(names, ",") + ")"
				case *pglogrepl.InsertMessage:
					addMessage("+", m.RelationID, m.Tuple)
				case *pglogrepl.UpdateMessage:
					addMessage("=", m.RelationID, m.NewTuple)
				case *pglogrepl.DeleteMessage:
					addMessage("-", m.RelationID, m.OldTuple)
				case *pglogrepl.TruncateMessage:
					messages = append(messages, fmt.Sprintf("T%d%s", m.Option, relations[m.RelationIDs[0]]))
				}
			})
		}
		assert.Equal(t, test.expected, strings.Join(messages[:len(messages)-1], " "), test.request)
		require.NoError(t, pglogrepl.SendStandbyStatusUpdate(t.Context(), connection, pglogrepl.StandbyStatusUpdate{}))
	}
}

func TestTruncationNamesTheReferencingTablesOfOtherHomes(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	c.query(`CREATE TABLE coupons (id int PRIMARY KEY, account_home region, account_id bigint, FOREIGN KEY (account_home, account_id) REFERENCES accounts);
		CREATE TABLE redemptions (coupon_id int PRIMARY KEY REFERENCES coupons)`)
	c.selectZone("us-a")
	c.createSlot("foreign_keys")
	c.query(`TRUNCATE accounts, notes CASCADE`)
	var names []string
	namesByID := map[uint32]string{}
	receiveTransaction(t, c.startStream("foreign_keys", "everything"), func(message pglogrepl.Message) {
		switch m := message.(type) {
		case *pglogrepl.RelationMessage:
			namesByID[m.RelationID] = m.RelationName
		case *pglogrepl.TruncateMessage:
			for _, id := range m.RelationIDs {
				names = append(names, namesByID[id])
			}
		}
	})
	require.ElementsMatch(t, []string{"accounts", "coupons", "redemptions"}, names)
}

func TestTruncationOfOnlyAReferencingTableAwaitsNoOtherHome(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	c.query(`CREATE TABLE coupons (id int PRIMARY KEY, account_home region, account_id bigint, FOREIGN KEY (account_home, account_id) REFERENCES accounts)`)
	c.query(`TRUNCATE accounts CASCADE`)
	c.selectZone("us-a")
	c.query(`SELECT count(*) FROM coupons`)
	c.createSlot("unread")
	c.selectZone("eu-a")
	c.createSlot("own")
	c.query(`TRUNCATE coupons`)
	c.query(`INSERT INTO notes VALUES (1)`)
	consumer := newFeedConsumer(&feedreplica.Replica{}, "own", "everything")
	require.NoError(t, c.consumeUntil(consumer, func() bool { return len(consumer.Replica.ListRows("notes", "id")) == 1 }))
}

func TestSlotAwaitsTheTruncationOfATableThatIsThenUnpublished(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	c.query(`CREATE PUBLICATION shared FOR TABLE accounts`)
	c.createSlot("lagging")
	us := c.withZone("us-a")
	us.createSlot("current")
	us.query(`TRUNCATE accounts; INSERT INTO accounts VALUES ('us', 1, NULL, 0); ALTER PUBLICATION shared DROP TABLE accounts`)
	consumer := newFeedConsumer(&feedreplica.Replica{}, "current", "shared")
	us.requireHeldBack(consumer, 1)
	c.query(`SELECT pg_drop_replication_slot('lagging')`)
	require.NoError(t, us.consumeUntil(consumer, func() bool { return len(consumer.Replica.ListRows("accounts", "id")) == 1 }))
}

func TestNewSlotAwaitsATruncationWhoseForeignKeyWasDropped(t *testing.T) {
	t.Parallel()
	c := startFeedCluster(t, devcluster.Settings{Regions: []string{"eu", "us"}})
	c.query(`CREATE TABLE campaigns (id int PRIMARY KEY); CREATE TABLE coupons (id int PRIMARY KEY, campaign_id int REFERENCES campaigns) WITH (home = 'us');
		CREATE PUBLICATION shared FOR TABLE campaigns, coupons; DROP TABLE accounts`)
	c.createSlot("lagging")
	c.query(`TRUNCATE campaigns CASCADE`)
	c.query(`ALTER TABLE coupons DROP CONSTRAINT coupons_campaign_id_fkey`)
	c.query(`TRUNCATE coupons`)
	us := c.withZone("us-a")
	us.continueSession(c.client)
	us.createSlot("late")
	us.query(`INSERT INTO coupons VALUES (1)`)
	consumer := newFeedConsumer(&feedreplica.Replica{}, "late", "shared")
	us.requireHeldBack(consumer, 0)
	c.query(`SELECT pg_drop_replication_slot('lagging')`)
	require.NoError(t, us.consumeUntil(consumer, func() bool { return len(consumer.Replica.ListRows("coupons", "id")) == 1 }))
}

func TestSlotOmitsTheChangesBetweenATruncationAndADrop(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE staging (id int, code int PRIMARY KEY); CREATE TABLE fares (id int PRIMARY KEY)`, "")
	s.requireReplicated(`INSERT INTO staging VALUES (1, 1)`, `SELECT * FROM staging`)
	s.requireReplicated(`TRUNCATE staging; INSERT INTO staging VALUES (2, 2); INSERT INTO fares SELECT id FROM staging; DROP TABLE staging`, `SELECT * FROM fares`)
	s.subscriber.requireRows("1", `SELECT count(*) FROM staging`)
}
