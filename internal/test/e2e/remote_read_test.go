package e2e

import (
	"fmt"
	"math/rand/v2"
	"strconv"
	"strings"
	"testing"

	"github.com/jackc/pgx/v5"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const remoteReadSchema = `
	CREATE TABLE users (home region, id int, email personal.text, next_id int, score int, PRIMARY KEY (home, id), UNIQUE (home, email));
	CREATE TABLE shops (home region, id int, total int, PRIMARY KEY (home, id));
	CREATE TABLE orders (home region, user_id int, id int, shop_id int, PRIMARY KEY (home, user_id, id),
		FOREIGN KEY (home, user_id) REFERENCES users ON DELETE CASCADE, FOREIGN KEY (home, shop_id) REFERENCES shops);
	CREATE TABLE visits (home region, id bigint GENERATED ALWAYS AS IDENTITY, shop_id int, PRIMARY KEY (home, id),
		FOREIGN KEY (home, shop_id) REFERENCES shops);
	CREATE FUNCTION pay(p_user int, p_shop int) RETURNS int LANGUAGE plpgsql AS $$
	DECLARE v_next int;
	BEGIN
		UPDATE users SET score = score + 1 WHERE home = 'eu' AND id = p_user RETURNING next_id INTO v_next;
		IF NOT FOUND THEN
			PERFORM set_config('application_name', 'missing ' || p_user, false);
			RETURN NULL;
		END IF;
		UPDATE shops SET total = total + v_next WHERE home = 'eu' AND id = p_shop;
		RETURN (SELECT score FROM users WHERE home = 'eu' AND id = v_next);
	END $$`

// remoteReadTemplates are transactions over the IDs from @low to @high.
var remoteReadTemplates = []string{
	"SELECT email, score FROM users WHERE home = 'eu' AND id = @low",
	"SELECT id FROM orders WHERE home = 'eu' AND user_id = @low ORDER BY id DESC LIMIT 2",
	"SELECT (SELECT email FROM users WHERE home = 'eu' AND id = n) FROM generate_series(@low, @high) n",
	`SELECT (SELECT id FROM orders WHERE home = 'eu' AND user_id = n ORDER BY id LIMIT 1), (SELECT id FROM orders WHERE home = 'eu' AND user_id = n ORDER BY id DESC LIMIT 1),
		(SELECT count(*) FROM orders WHERE home = 'eu' AND user_id = n AND id < 2) FROM generate_series(@low, @high) n`,
	`SELECT (SELECT score FROM users WHERE home = 'eu' AND id = n), (SELECT email FROM users WHERE home = 'eu' AND id = n) FROM generate_series(@low, @high) n`,
	`WITH RECURSIVE chain (id) AS (SELECT @low UNION ALL SELECT (SELECT next_id FROM users WHERE home = 'eu' AND id = chain.id) FROM chain) SELECT * FROM chain LIMIT 20`,
	"SELECT 1 / (SELECT count(*) FROM users WHERE home = 'eu' AND id = n) FROM generate_series(@low, @high) n",
	"SELECT u.email, o.id FROM users u JOIN orders o ON o.home = u.home AND o.user_id = u.id WHERE u.home = 'eu' AND u.id = @low",
	"SELECT 1 / (score % 2) FROM users WHERE home = 'eu' AND id = @low",
	"SELECT pay(@low, @high)",
	"SELECT pay(n, @low) FROM generate_series(@low, @high) n",
	"SHOW application_name",
	"INSERT INTO orders SELECT 'eu', n, @low, n + 20 FROM generate_series(@low, @high) n RETURNING user_id",
	"INSERT INTO shops SELECT 'eu', n, 1 FROM generate_series(@low, @high) n ON CONFLICT (home, id) DO UPDATE SET total = shops.total + 1 RETURNING total",
	"UPDATE users SET score = score * 2 % 1000 WHERE home = 'eu' AND id BETWEEN @low AND @high RETURNING score, email",
	"DELETE FROM users WHERE home = 'eu' AND id BETWEEN @low AND @low + 5 RETURNING id",
	"CALL domicile.erase('users', 'eu', @low)",
}

// TestRemoteReads compares a zone of two nodes with a zone of one, whose gateway reads only its own rows.
func TestRemoteReads(t *testing.T) {
	t.Parallel()
	const rowCount = 3000
	start := func(nodesPerZone int) *devtest.Cluster {
		return devtest.Start(t, devtest.Options{
			Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: nodesPerZone},
			// The verification would add reads of its own to the counts.
			Environment: []string{workspace.VerifyWriteSetsVariable + "="},
		})
	}
	sharded := start(2)
	local, remote := connect(t, start(1), "eu"), connect(t, sharded, "eu-b-2")
	requireEqualResults := func(text string) (err error) {
		t.Helper()
		var results [2]string
		for i, c := range []client{local, remote} {
			results[i], err = c.queryAvailable(text)
			results[i] += getCode(err)
		}
		require.Equal(t, results[0], results[1], text)
		return err
	}
	requireFewMessages := func(description string, run func()) {
		t.Helper()
		getCount := func() float64 { return readMetric(t, sharded.GetNode("eu-b-2"), "domicile_read_messages_total") }
		startCount := getCount()
		run()
		messageCount := int(getCount() - startCount)
		t.Logf("%d messages: %s", messageCount, description)
		require.Less(t, messageCount, rowCount/3, "half of the rows are on the other node: %s", description)
	}
	copyRows := func(table string, columns []string, buildRow func(id int) []any) {
		requireFewMessages("COPY "+table, func() {
			for _, c := range []client{local, remote} {
				_, err := c.CopyFrom(t.Context(), pgx.Identifier{table}, columns, pgx.CopyFromSlice(rowCount, func(i int) ([]any, error) { return buildRow(i + 1), nil }))
				require.NoError(t, err)
			}
		})
	}

	require.NoError(t, requireEqualResults(remoteReadSchema))
	require.NoError(t, requireEqualResults("INSERT INTO users VALUES ('eu', 0, 'first@example.com', 1, 0)"))
	copyRows("users", []string{"home", "id", "email", "next_id", "score"}, func(id int) []any {
		return []any{"eu", id, fmt.Sprintf("user%d@example.com", id), id * 7 % rowCount, id}
	})
	for _, text := range []string{
		"INSERT INTO shops SELECT 'eu', n, 0 FROM generate_series(1, %d) n ON CONFLICT DO NOTHING",
		"INSERT INTO orders SELECT 'eu', n, 1, 1 + n * 7 %% %[1]d FROM generate_series(1, %[1]d) n",
		"BEGIN; INSERT INTO visits (home, shop_id) SELECT 'eu', n FROM generate_series(1, %d) n; COMMIT",
		"UPDATE shops SET total = id WHERE home = 'eu' AND id <= %d",
		"UPDATE orders SET shop_id = user_id WHERE home = 'eu' AND user_id <= %d",
		"SELECT sum((SELECT total FROM shops WHERE home = 'eu' AND id = next_id)) FROM users WHERE home = 'eu' AND id <= %d",
		"BEGIN; DELETE FROM users WHERE home = 'eu' AND id <= %d; ROLLBACK",
	} {
		requireFewMessages(text, func() { require.NoError(t, requireEqualResults(fmt.Sprintf(text, rowCount))) })
	}
	copyRows("orders", []string{"home", "user_id", "id", "shop_id"}, func(id int) []any { return []any{"eu", id, 2, 1 + id*11%rowCount} })
	remote.requireRows(strconv.Itoa(rowCount), "SELECT max(id) - min(id) + 1 FROM visits")

	random := rand.New(rand.NewPCG(1, 2))
	drawStatement := func() string {
		low := 3 + random.IntN(300)
		return strings.NewReplacer("@low", strconv.Itoa(low), "@high", strconv.Itoa(low+random.IntN(60))).Replace(remoteReadTemplates[random.IntN(len(remoteReadTemplates))])
	}
	successCount := 0
	for range 120 {
		statements := []string{drawStatement()}
		if random.IntN(4) == 0 {
			statements = []string{"BEGIN", drawStatement(), "SAVEPOINT s; " + drawStatement(), "ROLLBACK TO s; " + drawStatement(), "COMMIT"}
		}
		for _, text := range statements {
			if requireEqualResults(text) == nil {
				successCount++
			}
		}
	}
	require.Greater(t, successCount, 100)
	require.Positive(t, readMetric(t, sharded.GetNode("eu-b-1"), "domicile_forwarded_statements_served_total"))
	for _, table := range []string{"users", "shops", "orders"} {
		require.NoError(t, requireEqualResults("SELECT * FROM "+table+" ORDER BY 1, 2, 3"))
	}
}
