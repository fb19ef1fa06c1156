package e2e

import (
	"testing"

	"github.com/jackc/pglogrepl"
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

func TestSlotOmitsTheChangesBetweenATruncationAndADrop(t *testing.T) {
	t.Parallel()
	s := startSubscription(t, `CREATE TABLE staging (id int, code int PRIMARY KEY); CREATE TABLE fares (id int PRIMARY KEY)`, "")
	s.requireReplicated(`INSERT INTO staging VALUES (1, 1)`, `SELECT * FROM staging`)
	s.requireReplicated(`TRUNCATE staging; INSERT INTO staging VALUES (2, 2); INSERT INTO fares SELECT id FROM staging; DROP TABLE staging`, `SELECT * FROM fares`)
	s.subscriber.requireRows("1", `SELECT count(*) FROM staging`)
}
