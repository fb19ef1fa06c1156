package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestErasureBeyondTheMemoryBudgetIsAtomic(t *testing.T) {
	t.Parallel()
	const rowCount, batchSize = 24000, 500
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, MemoryMiB: 512}}))
	c.writer.query("SET statement_timeout = 0")
	c.writer.query(`CREATE TABLE trips (home region, person_id bigint, id int, address personal.text, route text,
		PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people)`)
	c.insertPerson(1)
	c.insertPerson(2)
	c.writer.query("INSERT INTO trips VALUES ('eu', 2, 1, 'kept', '')")
	for id := 0; id < rowCount; id += batchSize {
		c.writer.query(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'address', repeat('x', 10000) FROM generate_series(%d, %d) g", id+1, id+batchSize))
	}

	var note string
	erasureErrors := make(chan error, 1)
	go func() {
		var err error
		note, err = c.writer.tryQuery("CALL domicile.erase('people', 'eu', 1); SELECT body FROM notes WHERE home = 'eu' AND person_id = 1")
		erasureErrors <- err
	}()
	reader := connect(t, c.Cluster, "eu-b")
	waitUntil(t, "the erasure has an effect or an outcome", func() bool {
		count, err := reader.tryQuery(fmt.Sprintf("SELECT count(address) FROM trips WHERE home = 'eu' AND person_id = 1 AND id IN (1, %d)", rowCount))
		require.NotEqual(t, "1", count, "a reader saw a part of the erasure")
		return err == nil && count == "0" || len(erasureErrors) > 0
	})
	require.NoError(t, <-erasureErrors)
	require.Equal(t, "NULL", note)

	applyFault(t, c.Kill, "eu-c")
	applyFault(t, c.Start, "eu-c")
	waitUntilHealthy(t, c.GetNode("eu-c-1"))
	waitUntilHealthy(t, c.GetNode("eu-c-2"))
	c.writer.query(fmt.Sprintf("UPDATE trips SET address = 'new' WHERE home = 'eu' AND person_id = 1 AND id = %d", rowCount))
	for _, zone := range euZones {
		reader = connect(t, c.Cluster, zone)
		reader.query("SET statement_timeout = 0")
		reader.requireRows("new;kept", "SELECT address FROM trips WHERE home = 'eu' AND address IS NOT NULL ORDER BY person_id")
		reader.requireRows(fmt.Sprint(rowCount), "SELECT count(*) FROM trips WHERE home = 'eu' AND length(route) = 10000")
	}
	requireEqualDigests(t, c.Cluster)
}

func TestStatementsAfterASweptErasureGetNoErrorFromUnerasedRows(t *testing.T) {
	t.Parallel()
	const rowCount, batchSize = 2000, 50
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 512}}))
	c.writer.query("SET statement_timeout = 0")
	c.writer.query(`CREATE TABLE trips (home region, person_id bigint, id int, address personal.text, route text,
		PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people)`)
	c.insertPerson(1)
	c.insertPerson(2)
	for id := 0; id < rowCount; id += batchSize {
		c.writer.query(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'address', repeat('x', 120000) FROM generate_series(%d, %d) g", id+1, id+batchSize))
	}

	// Copying an unerased value to another subject gets 42501.
	c.writer.query(`CALL domicile.erase('people', 'eu', 1);
		UPDATE notes SET body = (SELECT body FROM notes WHERE home = 'eu' AND person_id = 1) WHERE home = 'eu' AND person_id = 2`)
	c.writer.requireRows("NULL;NULL", "SELECT body FROM notes WHERE home = 'eu'")
	c.writer.requireRows("0", "SELECT count(address) FROM trips WHERE home = 'eu' AND person_id = 1")
}

func TestFunctionThatAQueryCallsSweepsItsErasure(t *testing.T) {
	t.Parallel()
	const rowCount, batchSize = 2000, 50
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 512}}))
	c.writer.query("SET statement_timeout = 0")
	c.writer.query(`CREATE TABLE trips (home region, person_id bigint, id int, address personal.text, route text,
		PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people)`)
	c.writer.query(`CREATE FUNCTION forget(subject_id bigint) RETURNS bigint LANGUAGE plpgsql AS
		$$ BEGIN CALL domicile.erase('people', 'eu', subject_id); RETURN subject_id; END $$`)
	c.insertPerson(1)
	c.insertPerson(2)
	c.insertPerson(3)
	c.writer.query("INSERT INTO trips VALUES ('eu', 2, 1, 'erased', ''), ('eu', 3, 1, 'kept', '')")
	for id := 0; id < rowCount; id += batchSize {
		c.writer.query(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'address', repeat('x', 120000) FROM generate_series(%d, %d) g", id+1, id+batchSize))
	}

	// The subquery reads the statement's snapshot, in which the address of subject 2 is not erased.
	c.writer.requireRows("1;2", `SELECT forget(id) * (SELECT count(address) FROM trips WHERE home = 'eu' AND person_id = 2)
		FROM people WHERE home = 'eu' AND id IN (1, 2) ORDER BY id`)
	for _, zone := range euZones {
		reader := connect(t, c.Cluster, zone)
		reader.query("SET statement_timeout = 0")
		reader.requireRows("kept", "SELECT address FROM trips WHERE home = 'eu' AND address IS NOT NULL")
		reader.requireRows("3", "SELECT person_id FROM notes WHERE home = 'eu' AND person_id > 0 AND body IS NOT NULL")
	}
	requireEqualDigests(t, c.Cluster)
}

func TestErasureInASubtransactionIsSwept(t *testing.T) {
	t.Parallel()
	const rowCount, batchSize = 2000, 50
	c := createPurgeSchema(t, devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 512, PurgeDeadline: keyPurgeDeadline}}))
	c.writer.query("SET statement_timeout = 0")
	c.writer.query(`CREATE TABLE trips (home region, person_id bigint, id int, address personal.text, route text,
		PRIMARY KEY (home, person_id, id), FOREIGN KEY (home, person_id) REFERENCES people)`)
	c.writer.query(`CREATE PROCEDURE forget(subject_id bigint, divisor int) LANGUAGE plpgsql AS
		$$ BEGIN CALL domicile.erase('people', 'eu', subject_id); PERFORM 1 / divisor; EXCEPTION WHEN division_by_zero THEN NULL; END $$`)
	erased := append(c.insertPerson(1), "canary-address")
	c.insertPerson(2)
	c.writer.query("INSERT INTO trips VALUES ('eu', 2, 1, 'kept', '')")
	for id := 0; id < rowCount; id += batchSize {
		c.writer.query(fmt.Sprintf("INSERT INTO trips SELECT 'eu', 1, g, 'canary-address', repeat('x', 120000) FROM generate_series(%d, %d) g", id+1, id+batchSize))
	}

	c.writer.requireCode("0A000", "CALL forget(1, 0)")
	c.writer.requireRows("canary-address", "SELECT address FROM trips WHERE home = 'eu' AND person_id = 1 AND id = 1")
	c.writer.query("CALL forget(1, 1)")
	c.writer.requireRows("kept", "SELECT address FROM trips WHERE home = 'eu' AND address IS NOT NULL")
	c.waitForErasure(1, "t|")
	c.requirePurged(erased, "eu-b")
	requireEqualDigests(t, c.Cluster)
}
