package e2e

import (
	"fmt"
	"strconv"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestGlobalTablesCannotOutgrowTheMemory(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 512}})
	c := connect(t, cluster, "eu")
	c.query("CREATE TABLE global.documents (id int PRIMARY KEY, version int, body text)")
	buildInsert := func(firstID int) string {
		return fmt.Sprintf("INSERT INTO global.documents SELECT id, 0, repeat('x', 1000000) FROM generate_series(%d, %d) id", firstID, firstID+29)
	}
	for firstID := 0; firstID < 120; firstID += 30 {
		c.query(buildInsert(firstID))
	}
	c.requireCode("54000", buildInsert(120))
	c.query("UPDATE global.documents SET version = 1 WHERE id = 0; CREATE ROLE readers")
	c.query("DELETE FROM global.documents WHERE id < 20")
	c.query(buildInsert(120))
}

func TestConcurrentWritesShareTheLimitOfGlobalTables(t *testing.T) {
	t.Parallel()
	const writerCount, rowsPerWriter = 16, 4
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 512}})
	c := connect(t, cluster, "eu-a")
	c.query("CREATE TABLE global.documents (id int PRIMARY KEY, body text)")
	for firstID := -120; firstID < 0; firstID += 30 {
		c.query(fmt.Sprintf("INSERT INTO global.documents SELECT id, repeat('x', 1000000) FROM generate_series(%d, %d) id", firstID, firstID+29))
	}
	var writers sync.WaitGroup
	for index := range writerCount {
		writer := connect(t, cluster, "eu-a")
		writers.Go(func() {
			_, err := writer.tryQuery(fmt.Sprintf("INSERT INTO global.documents SELECT %d + id, repeat('x', 1000000) FROM generate_series(1, %d) id", index*rowsPerWriter, rowsPerWriter))
			t.Log(err)
		})
	}
	writers.Wait()
	c.requireRows("t", "SELECT count(*) BETWEEN 124 AND 134 FROM global.documents")
}

func TestExecutedGlobalWriteCountsOnceTowardTheLimit(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 512}})
	c, writer := connect(t, cluster, "eu-a"), connect(t, cluster, "eu-a")
	c.query("CREATE TABLE global.documents (id int PRIMARY KEY, body text)")
	c.query("INSERT INTO global.documents SELECT -id, repeat('x', 1000000) FROM generate_series(1, 40) id")
	writerError := make(chan error, 1)
	go func() {
		_, err := writer.tryQuery("INSERT INTO global.documents SELECT id, repeat('x', 1000000) FROM generate_series(1, 55) id")
		writerError <- err
	}()
	// These writes overlap every phase of the large one. All rows fit, unless that one counts twice.
	rowCount := 95
	for ; len(writerError) == 0; rowCount++ {
		c.query(fmt.Sprintf("INSERT INTO global.documents VALUES (%d, 'small')", rowCount))
	}
	require.NoError(t, <-writerError)
	c.requireRows(strconv.Itoa(rowCount), "SELECT count(*) FROM global.documents")
}
