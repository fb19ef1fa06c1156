package sql

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// The expected counts in this file are those of PostgreSQL's default plans. Other plans differ, so difftest cannot check them.

const (
	firstJobs  = "(SELECT id FROM jobs ORDER BY id LIMIT 3 FOR UPDATE)"
	tenantJobs = "tenants x, LATERAL (SELECT id FROM jobs k WHERE k.tenant = x.tenant ORDER BY id LIMIT 2 FOR UPDATE) d"
	isDueJob   = "EXISTS (SELECT 1 FROM d WHERE d.id = j.id)"
)

// newJobQueue returns a database with 60 jobs of 3 tenants.
func newJobQueue(t *testing.T) *testDatabase { return createJobQueue(newTestDatabase(t)) }

func createJobQueue(d *testDatabase) *testDatabase {
	d.mustExecute(`CREATE TABLE jobs (id int PRIMARY KEY, tenant int, state int, payload text);
		CREATE TABLE tenants (tenant int PRIMARY KEY); CREATE TABLE audits (job_id int);
		CREATE FUNCTION audit_job(p int) RETURNS int LANGUAGE sql AS 'INSERT INTO audits VALUES (p) RETURNING job_id';
		CREATE FUNCTION claim_job(p int) RETURNS int LANGUAGE sql AS 'UPDATE jobs SET state = 1 WHERE id = p RETURNING id'`)
	d.mustExecute("INSERT INTO tenants VALUES (0), (1), (2); INSERT INTO jobs SELECT i, i % 3, 0 FROM generate_series(1, 60) i")
	return d
}

// assertClaimedCount checks that statement updates or deletes expected jobs of a new queue.
func assertClaimedCount(t *testing.T, statement, expected string) {
	d := newJobQueue(t)
	d.mustExecute(statement)
	assert.Contains(t, d.mustExecute("SELECT concat('claimed ', 60 - count(*), ' jobs') FROM jobs WHERE state = 0"), "claimed "+expected+" jobs", statement)
}

func TestWriteKeepsTheLimitOfItsLockingSubquery(t *testing.T) {
	for statement, expected := range map[string]string{
		"DELETE FROM jobs j USING " + tenantJobs + " WHERE d.id = j.id RETURNING audit_job(j.id)":                                           "6",
		"WITH d AS MATERIALIZED " + firstJobs + " DELETE FROM jobs j WHERE " + isDueJob + " RETURNING audit_job(j.id)":                      "3",
		"WITH d AS " + firstJobs + " INSERT INTO jobs SELECT * FROM jobs j WHERE " + isDueJob + " ON CONFLICT (id) DO UPDATE SET state = 1": "3",
	} {
		assertClaimedCount(t, statement, expected)
	}
}

func TestWriteWithLockingSubqueryDoesNotHoldItsTableInMemory(t *testing.T) {
	d := newJobQueue(t)
	d.mustExecute("INSERT INTO jobs SELECT i, i % 3, 0, repeat('x', 400) FROM generate_series(61, 20000) i")
	for _, statement := range []string{
		"INSERT INTO jobs SELECT * FROM jobs WHERE state = 0 ORDER BY id LIMIT 3 FOR UPDATE ON CONFLICT (id) DO UPDATE SET state = 1",
		`UPDATE jobs SET state = 1 FROM (SELECT * FROM jobs WHERE state = 0 ORDER BY tenant, id LIMIT 3 FOR UPDATE) d
			WHERE d.id = jobs.id RETURNING audit_job(d.id), d.payload`,
	} {
		// A writing routine makes the scan buffer its rows with or without the clause.
		assert.Less(t, d.measurePeakMemory(statement), d.measurePeakMemory(strings.Replace(statement, "FOR UPDATE", "", 1))+1<<20, statement)
	}
}

// measurePeakMemory returns the most bytes that statement reserves.
func (d *testDatabase) measurePeakMemory(statement string) int {
	store := &peakMemoryStore{Store: d.cloneStore(d.home)}
	d.runOnStore(store, statement)
	return store.peakBytes
}

func TestRepeatedLockingSubqueryKeepsItsLimit(t *testing.T) {
	for _, c := range []struct{ with, from, expected string }{
		{"WITH d AS " + firstJobs, "jobs j WHERE " + isDueJob, "3"},
		{"", "jobs j WHERE EXISTS (SELECT 1 FROM " + firstJobs + " d WHERE d.id = j.id)", "3"},
		{"", "jobs j, " + tenantJobs + " WHERE d.id = j.id", "6"},
	} {
		assertClaimedCount(t, c.with+" SELECT claim_job(j.id) FROM "+c.from, c.expected)
		assertClaimedCount(t, "DO $$ DECLARE n int; BEGIN FOR n IN "+c.with+" SELECT j.id FROM "+c.from+" LOOP PERFORM claim_job(n); END LOOP; END $$", c.expected)
	}
}

func TestLockingSubqueryRefusesARowThatItsStatementHasModified(t *testing.T) {
	const joined = "(VALUES (1), (2)) v (id), LATERAL (SELECT id FROM jobs WHERE id = v.id FOR UPDATE) d"
	for _, statement := range []string{
		"INSERT INTO audits SELECT claim_job(id + 1) FROM jobs ORDER BY id FOR UPDATE",
		"SELECT claim_job(d.id + 1) FROM " + joined,
		"DO $$ DECLARE n int; BEGIN FOR n IN SELECT d.id FROM generate_series(1, 60) v (id), LATERAL (SELECT id FROM jobs WHERE id = v.id FOR UPDATE) d" +
			" LOOP PERFORM claim_job(n + 1); END LOOP; END $$",
		"SELECT claim_job(d.id) FROM tenants x, LATERAL (SELECT id FROM jobs WHERE id > -x.tenant ORDER BY id LIMIT 1 FOR UPDATE) d",
		"UPDATE jobs j SET state = (SELECT k.id FROM jobs k WHERE k.id = j.id - 1 FOR UPDATE)",
	} {
		assert.Contains(t, newJobQueue(t).sequenceScript(statement), "0A000", statement)
		d, convert := newJobQueue(t), func(program []byte) []byte { return append([]byte{3}, program[1:]...) }
		assert.NotContains(t, d.replayConverted(d.gateway.version3, convert, statement), "0A000", statement)
	}
}

// PostgreSQL returns the modified row or replaces it by a further one, depending on its plan.
func TestJoinedLockingSubqueryWithLimitRefusesAModifiedRow(t *testing.T) {
	const batch = "(SELECT tenant FROM jobs ORDER BY tenant, id LIMIT 2 FOR UPDATE)"
	for _, statement := range []string{
		"SELECT claim_job(j.id) FROM " + batch + " d JOIN jobs j USING (tenant)",
		"WITH d AS " + batch + " SELECT claim_job(j.id) FROM d JOIN jobs j USING (tenant)",
		"UPDATE jobs j SET state = 1 FROM " + batch + " d WHERE d.tenant = j.tenant RETURNING audit_job(j.id)",
		"DO $$ DECLARE n int; BEGIN FOR n IN SELECT j.id FROM " + batch + " d JOIN jobs j USING (tenant) LOOP PERFORM claim_job(n); END LOOP; END $$",
		"DO $$ DECLARE n int; BEGIN FOR n IN WITH d AS " + batch + " SELECT j.id FROM d JOIN jobs j USING (tenant) LOOP PERFORM claim_job(n); END LOOP; END $$",
	} {
		assert.Contains(t, newJobQueue(t).sequenceScript(statement), "0A000", statement)
		d := createJobQueue(newTestDatabaseAt(t, 4))
		d.mustExecute(statement)
		assert.Contains(t, d.mustExecute("SELECT concat('claimed ', count(*), ' jobs') FROM jobs WHERE state = 1"), "claimed 20 jobs", statement)
	}
	assertClaimedCount(t, "SELECT claim_job(j.id) FROM "+firstJobs+" d JOIN jobs j USING (id)", "3")
}
