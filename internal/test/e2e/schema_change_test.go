package e2e

import (
	"fmt"
	"path/filepath"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestSchemaChangesAndSessionFunctions(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{
		Regions: []string{"eu", "us", "br"}, RTT: devcluster.RTTNone, CheckpointInterval: time.Second,
	}})
	for _, step := range []struct {
		name string
		run  func(*testing.T, *devtest.Cluster)
	}{
		{"migrations are atomic for readers and writers", testAtomicMigrations},
		{"concurrent migrations run one after another", testConcurrentMigrations},
		{"each home indexes its own personal values", testPersonalIndexBuild},
		{"the values of a dropped personal column are deleted", testDroppedPersonalColumn},
		{"a savepoint keeps the errors that the client saw", testSavepointConflict},
		{"pg_sleep is cancellable", testSleep},
		{"advisory locks exclude other regions", testAdvisoryLocks},
		{"stock benchmarks", testStockBenchmarks},
		{"a cut-off region draws unique values", testSequencesInACut},
		{"a cut-off holder stops before its lock is taken", testCutOffLockHolder},
		{"a dead gateway leaves no lock and no schema change", testDeadGateway},
	} {
		if !t.Run(step.name, func(t *testing.T) { step.run(t, cluster) }) {
			return
		}
	}
	requireEqualDigests(t, cluster)
}

// runUntilStopped repeats run in a goroutine until the returned function is called.
func runUntilStopped(run func()) (stop func()) {
	var isStopped atomic.Bool
	var worker sync.WaitGroup
	worker.Go(func() {
		for !isStopped.Load() {
			run()
		}
	})
	return sync.OnceFunc(func() {
		isStopped.Store(true)
		worker.Wait()
	})
}

// Migration n adds a column, fills it and records n. A reader must see as many columns as versions.
func testAtomicMigrations(t *testing.T, cluster *devtest.Cluster) {
	migrator, reader, writer := connect(t, cluster, "eu-a"), connect(t, cluster, "us-a"), connect(t, cluster, "br-a")
	migrator.query(`CREATE TABLE versions (version int); CREATE TABLE widgets (home region, id int, PRIMARY KEY (home, id));
		INSERT INTO widgets VALUES ('us', 0)`)
	reader.continueSession(migrator)
	writer.continueSession(migrator)
	stopReader := runUntilStopped(func() {
		rows, err := reader.queryAvailable("SELECT (SELECT count(*) FROM versions), widgets::text FROM widgets WHERE home = 'us'")
		assert.NoError(t, err)
		assert.Contains(t, []string{"0|(us,0)", "1|(us,0,1)", "2|(us,0,1,2)", "3|(us,0,1,2,3)"}, rows)
	})
	defer stopReader()
	insertedCount := 0
	stopWriter := runUntilStopped(func() {
		insertedCount++
		_, err := writer.queryAvailable(fmt.Sprintf("INSERT INTO widgets (home, id) VALUES ('br', %d)", insertedCount))
		assert.NoError(t, err)
	})
	defer stopWriter()
	for version := 1; version <= 3; version++ {
		migrator.query(fmt.Sprintf(`ALTER TABLE widgets ADD COLUMN c%d int; UPDATE widgets SET c%[1]d = %[1]d;
			ALTER TABLE widgets ALTER c%[1]d SET NOT NULL, ALTER c%[1]d SET DEFAULT %[1]d; INSERT INTO versions VALUES (%[1]d)`, version))
		migrator.query(fmt.Sprintf("CREATE INDEX ON widgets (home, c%d)", version))
	}
	stopWriter()
	writer.continueSession(migrator)
	for version := 1; version <= 3; version++ {
		writer.requireRows(strconv.Itoa(insertedCount), fmt.Sprintf("SELECT count(*) FROM widgets WHERE home = 'br' AND c%d = %[1]d", version))
	}
	migrator.requireCode("0A000", "CREATE TABLE global.flags (name text); INSERT INTO global.flags VALUES ('a'); INSERT INTO versions VALUES (4)")
	migrator.requireCode("42P01", "SELECT * FROM global.flags")
}

func testConcurrentMigrations(t *testing.T, cluster *devtest.Cluster) {
	creator, block := connect(t, cluster, "eu-b"), connect(t, cluster, "eu-b")
	creator.query("CREATE TABLE applied (name text PRIMARY KEY)")
	block.query("BEGIN; CREATE TABLE IF NOT EXISTS applied (name text); INSERT INTO applied VALUES ('late')")
	conflicting := connect(t, cluster, "eu-b")
	conflicting.query("BEGIN; CREATE TABLE IF NOT EXISTS applied (name text); SELECT count(*) FROM applied; INSERT INTO applied VALUES ('first')")
	var workers sync.WaitGroup
	for _, region := range cluster.GetSettings().Regions {
		c := connect(t, cluster, region+"-a")
		c.continueSession(creator)
		workers.Go(func() {
			for number := range 3 {
				_, err := c.queryAvailable(fmt.Sprintf("CREATE TABLE %s_%d (id int); INSERT INTO applied VALUES ('%[1]s_%[2]d')", region, number))
				assert.NoError(t, err)
			}
		})
	}
	workers.Wait()
	conflicting.requireCode("40001", "COMMIT")
	block.query("COMMIT")
	block.requireRows("10", "SELECT count(*) FROM applied")

	// A failed migration leaves its idempotency key free, and a committed one claims it.
	const migration = "ALTER TABLE applied ADD CHECK (name <> '%s')"
	for _, attempt := range [][2]string{{"eu_0", "23514"}, {"absent", "<nil>"}, {"absent", "23505"}} {
		require.Equal(t, attempt[1], block.tryWithKey("migration", fmt.Sprintf(migration, attempt[0])))
	}
}

func testPersonalIndexBuild(t *testing.T, cluster *devtest.Cluster) {
	eu, us := connect(t, cluster, "eu-a"), connect(t, cluster, "us-b")
	eu.query("CREATE TABLE members (home region, id int, PRIMARY KEY (home, id))")
	eu.query("ALTER TABLE members ADD COLUMN phone personal.text, ADD COLUMN level int DEFAULT 1")
	eu.query("INSERT INTO members VALUES ('eu', 1, 'a'), ('eu', 2, 'b')")
	us.continueSession(eu)
	us.query("INSERT INTO members VALUES ('us', 1, 'a'), ('us', 2, 'a')")
	eu.requireCode("23505", "CREATE TABLE discarded (id int); ALTER TABLE members ADD UNIQUE (home, phone)")
	eu.requireCode("42P01", "SELECT * FROM discarded")
	us.query("UPDATE members SET phone = 'c' WHERE home = 'us' AND id = 2")
	eu.query("ALTER TABLE members ADD UNIQUE (home, phone)")
	us.continueSession(eu)
	us.requireRows("2|1", "SELECT id, level FROM members WHERE home = 'us' AND phone = 'c'")
	us.requireCode("23505", "INSERT INTO members VALUES ('us', 3, 'a')")
	us.query("BEGIN; SAVEPOINT change; UPDATE members SET phone = 'd' WHERE home = 'us' AND id = 2; DELETE FROM members WHERE home = 'us' AND id = 1")
	us.query("ROLLBACK TO change; INSERT INTO members VALUES ('us', 3, 'd'); COMMIT")
	us.requireRows("1|a;2|c;3|d", "SELECT id, phone FROM members WHERE home = 'us' AND phone IN ('a', 'c', 'd') ORDER BY id")
	us.requireCode("23505", "INSERT INTO members VALUES ('us', 4, 'c')")
	eu.requireCode("0A000", "ALTER TABLE members ALTER phone TYPE text")
	eu.requireCode("42501", "ALTER TABLE members ALTER phone SET DEFAULT 'secret'")
	eu.requireCode("42501", "ALTER TABLE members ADD COLUMN IF NOT EXISTS phone personal.text DEFAULT 'secret'")
}

func testDroppedPersonalColumn(t *testing.T, cluster *devtest.Cluster) {
	eu, us := connect(t, cluster, "eu-a"), connect(t, cluster, "us-a")
	us.query("CREATE TABLE patients (home region, id int, name personal.text, note personal.text, PRIMARY KEY (home, id))")
	us.query("INSERT INTO patients SELECT 'us', n, 'kept-name', 'dropped-note' FROM generate_series(1, 1200) n")
	isStored := func(text string) bool {
		return len(listFilesWith(t, filepath.Join(cluster.GetNode("us-c").DataDirectory, "personal"), text)) > 0
	}
	waitUntil(t, "the notes are in the personal store", func() bool { return isStored("dropped-note") })
	eu.continueSession(us)
	eu.query("ALTER TABLE patients DROP COLUMN note")
	waitUntil(t, "the notes have left the personal store", func() bool { return !isStored("dropped-note") })
	us.continueSession(eu)
	us.requireRows("1200", "SELECT count(*) FROM patients WHERE home = 'us' AND name = 'kept-name'")
}

func testSavepointConflict(t *testing.T, cluster *devtest.Cluster) {
	first, second := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-b")
	first.query("CREATE TABLE seats (id int PRIMARY KEY); INSERT INTO seats VALUES (1)")
	first.query("BEGIN; SAVEPOINT attempt")
	first.requireCode("23505", "INSERT INTO seats VALUES (1)")
	first.query("ROLLBACK TO attempt; INSERT INTO seats VALUES (2)")
	second.query("DELETE FROM seats WHERE id = 1")
	first.requireCode("40001", "COMMIT")
	first.requireRows("", "SELECT id FROM seats")
}

func testSleep(t *testing.T, cluster *devtest.Cluster) {
	c := connect(t, cluster, "eu-a")
	c.query("SET statement_timeout = 50")
	c.requireCode("57014", "DO $$ BEGIN INSERT INTO seats VALUES (3); PERFORM pg_sleep(3600); EXCEPTION WHEN others THEN NULL; END $$")
	c.query("SET statement_timeout = 0")
	stop := runUntilStopped(func() { _ = c.PgConn().CancelRequest(t.Context()) })
	c.requireCode("57014", "SELECT pg_sleep(3600)")
	stop()
	connect(t, cluster, "eu-a").requireRows("", "SELECT id FROM seats")
}

func testAdvisoryLocks(t *testing.T, cluster *devtest.Cluster) {
	eu, us := connect(t, cluster, "eu-a"), connect(t, cluster, "us-a")
	eu.query("CREATE TABLE tally (n int); INSERT INTO tally VALUES (0); SELECT pg_advisory_lock(1), pg_advisory_lock_shared(2)")
	us.requireRows("f|f|t|t", "SELECT pg_try_advisory_lock(1), pg_try_advisory_lock(2), pg_try_advisory_xact_lock_shared(2), pg_try_advisory_xact_lock(0, 1)")
	us.query("SET lock_timeout = 50")
	us.requireCode("55P03", "SELECT pg_advisory_lock(1)")
	us.query("RESET lock_timeout")
	require.NoError(t, eu.PgConn().Conn().Close())
	us.query("SELECT pg_advisory_lock(1)")
	us.query("DISCARD ALL")

	// Without exclusion, or without the previous holder's writes, an update would be lost or get 40001.
	const roundCount = 4
	var workers sync.WaitGroup
	for _, region := range cluster.GetSettings().Regions {
		c := connect(t, cluster, region+"-b")
		workers.Go(func() {
			for range roundCount {
				_, err := c.tryQuery("BEGIN; SELECT pg_advisory_xact_lock(1)")
				assert.NoError(t, err)
				count, err := c.tryQuery("SELECT n FROM tally")
				assert.NoError(t, err)
				_, err = c.tryQuery("UPDATE tally SET n = " + count + " + 1; COMMIT")
				assert.NoError(t, err)
			}
		})
	}
	workers.Wait()
	us.query("SELECT pg_advisory_xact_lock(1)")
	us.requireRows(strconv.Itoa(3*roundCount), "SELECT n FROM tally")
}

func testSequencesInACut(t *testing.T, cluster *devtest.Cluster) {
	eu, br := connect(t, cluster, "eu-a"), connect(t, cluster, "br-a")
	eu.query("CREATE TABLE orders (home region, id serial, PRIMARY KEY (home, id))")
	br.continueSession(eu)
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	eu.requireRows("1;2", "INSERT INTO orders VALUES ('eu'), ('eu') RETURNING id")
	connect(t, cluster, "eu-b").requireRows("3", "INSERT INTO orders VALUES ('eu') RETURNING id")
	br.requireRows("200000001;200000002", "INSERT INTO orders VALUES ('br'), ('br') RETURNING id")
	_, err := br.tryQuery("SELECT pg_try_advisory_lock(5)")
	require.Equal(t, "55R01", getCode(err))
	_, err = eu.tryQuery("CREATE TABLE discarded (id int); ALTER TABLE orders ADD CHECK (id > 0)")
	require.Equal(t, "55R01", getCode(err))
	eu.query("CREATE TABLE discarded (id int)")
	require.NoError(t, cluster.Heal(t.Context()))
}

func testCutOffLockHolder(t *testing.T, cluster *devtest.Cluster) {
	holder, contender := connect(t, cluster, "br-a"), connect(t, cluster, "eu-a")
	holder.query("SELECT pg_advisory_lock(6)")
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	contender.query("SELECT pg_advisory_lock(6)")
	_, err := holder.tryQuery("INSERT INTO orders VALUES ('br')")
	require.ErrorContains(t, err, "advisory locks")
	require.NoError(t, cluster.Heal(t.Context()))
}

// The gateway dies while its migration has locked its tables. The migration must end up whole or absent.
func testDeadGateway(t *testing.T, cluster *devtest.Cluster) {
	dying, other := connect(t, cluster, "eu-a"), connect(t, cluster, "us-a")
	dying.query("SELECT pg_advisory_lock(7)")
	dying.query("CREATE TABLE large (id int); INSERT INTO large SELECT generate_series(1, 50000)")
	other.continueSession(dying)
	other.query("SET lock_timeout = 1")
	var migration sync.WaitGroup
	migration.Go(func() {
		_, _ = dying.tryQuery("ALTER TABLE large ADD PRIMARY KEY (id); INSERT INTO versions VALUES (9)")
	})
	for isLocked := false; !isLocked; {
		rows, err := other.queryAvailable("SELECT count(*) FROM versions")
		if isLocked = getCode(err) == "55P03"; !isLocked {
			require.Equal(t, "3", rows, "the migration must be seen in progress: %v", err)
		}
	}
	applyFault(t, cluster.Kill, cluster.GetNode("eu-a").Name)
	migration.Wait()
	other.query("RESET lock_timeout")
	other.query("SELECT pg_advisory_lock(7)")
	_, err := other.queryAvailable("INSERT INTO large VALUES (1)")
	require.Contains(t, []string{"3 <nil>", "4 23505"}, other.query("SELECT count(*) FROM versions")+" "+getCode(err))
	other.requireRows("50000", "SELECT count(DISTINCT id) FROM large")
	require.NoError(t, cluster.Up(t.Context()))
}
