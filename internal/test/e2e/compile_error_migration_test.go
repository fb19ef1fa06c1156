package e2e

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/jackc/pgx/v5/pgconn"
	"github.com/stretchr/testify/assert"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestCompileErrorDuringAMigration(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	migrator := connect(t, cluster, "eu-a")
	for _, table := range []string{"riders", "trips", "drivers"} {
		migrator.query("CREATE TABLE " + table + " (home region, id int, total int, PRIMARY KEY (home, id))")
		migrator.query("INSERT INTO " + table + " VALUES ('eu', 1, 0)")
	}
	var isDone atomic.Bool
	var senders sync.WaitGroup
	defer senders.Wait()
	defer isDone.Store(true)
	const assignment = " SET total = 1 WHERE home = 'eu' AND id = 1;"
	for _, prefix := range []string{"", "UPDATE riders" + assignment, "UPDATE trips" + assignment + "UPDATE riders" + assignment} {
		sender, text := connect(t, cluster, "eu-a"), prefix+"SELECT * FROM drivers; SELECT tier FROM drivers"
		senders.Go(func() {
			for !isDone.Load() && !t.Failed() {
				hasColumn, code := sender.findResultColumn(text, "tier")
				assert.NotEqual(t, "40001", code, text)
				assert.False(t, hasColumn && code == "42703", "42703 follows a result with that column: %s", text)
			}
		})
	}
	for range 15 {
		migrator.query("ALTER TABLE drivers ADD tier text; UPDATE riders SET total = 0")
		migrator.query("ALTER TABLE drivers DROP tier")
	}
}

// DDL overtakes every run of the script, and a tenth of it adds the missing column.
func TestCompileErrorAgreesWithEarlierResultsDuringContinuousDDL(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	migrator := connect(t, cluster, "eu-a")
	migrator.query("CREATE TABLE global.tiers (id int PRIMARY KEY); CREATE TABLE staging (id int)")
	const script = "DROP TABLE IF EXISTS absent; SELECT pg_sleep(0.15 + random() / 20); SELECT * FROM global.tiers; SELECT name FROM global.tiers"
	var isDone atomic.Bool
	var senders sync.WaitGroup
	defer senders.Wait()
	defer isDone.Store(true)
	for range 96 {
		sender := connect(t, cluster, "eu-a")
		senders.Go(func() {
			for !isDone.Load() && !t.Failed() {
				hasColumn, code := sender.findResultColumn(script, "name")
				assert.False(t, hasColumn && code == "42703", "42703 follows a result with that column")
			}
		})
	}
	for range 15 {
		migrator.query("ALTER TABLE global.tiers ADD name text")
		migrator.query("ALTER TABLE global.tiers DROP name")
		for range 8 {
			migrator.query("TRUNCATE staging")
		}
	}
}

// findResultColumn runs text, and reports whether one of its results has a column called name.
func (c client) findResultColumn(text, name string) (hasColumn bool, code string) {
	results := c.PgConn().Exec(c.t.Context(), text)
	for results.NextResult() {
		result := results.ResultReader()
		hasColumn = hasColumn || slices.ContainsFunc(result.FieldDescriptions(), func(field pgconn.FieldDescription) bool { return field.Name == name })
		_, _ = result.Close() // results.Close returns the error
	}
	return hasColumn, getCode(results.Close())
}

func TestFailingScriptEndsDuringContinuousDDL(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, RTT: devcluster.RTTNone}})
	truncator, sender := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
	truncator.query("CREATE TABLE staging (id int PRIMARY KEY)")
	var script strings.Builder
	for index := range 400 {
		fmt.Fprintf(&script, "CREATE TABLE report_%d (id serial PRIMARY KEY, code text UNIQUE, total int CHECK (total > 0)); CREATE INDEX ON report_%[1]d (total);", index)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 6*time.Minute)
	var senders sync.WaitGroup
	defer senders.Wait()
	defer cancel()
	senders.Go(func() {
		defer cancel()
		assert.Equal(t, "42P01", getCode(sender.PgConn().Exec(ctx, script.String()+"BEGIN; ALTER TABLE missing ADD note text; COMMIT").Close()))
		assert.EqualValues(t, 'E', sender.PgConn().TxStatus(), "the error must follow BEGIN")
	})
	for ctx.Err() == nil {
		truncator.query("TRUNCATE staging")
		time.Sleep(20 * time.Millisecond)
	}
}
