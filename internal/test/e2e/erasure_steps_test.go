package e2e

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

func TestLargeErasureIsAtomic(t *testing.T) {
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: 512}})
	c, reader := connect(t, cluster, "eu"), connect(t, cluster, "eu")
	c.query(`SET statement_timeout = 0; CREATE TABLE riders (id int PRIMARY KEY);
		CREATE TABLE trips (rider_id int REFERENCES riders, id int, address personal.text, route text, PRIMARY KEY (rider_id, id))`)
	c.query("INSERT INTO riders VALUES (1)")
	for id := 0; id < 25000; id += 500 {
		c.query(fmt.Sprintf("INSERT INTO trips SELECT 1, g, 'address', repeat('x', 10000) FROM generate_series(%d, %d) g", id+1, id+500))
	}
	done := make(chan struct{})
	go func() {
		defer close(done)
		c.query("CALL domicile.erase('riders', 'eu', 1)")
	}()
	var count string
	waitUntil(t, "the erasure has an effect", func() bool {
		count = reader.query("SELECT count(address) FROM trips WHERE rider_id = 1 AND id IN (1, 25000)")
		return count != "2"
	})
	<-done
	c.requireRows("0", "SELECT count(address) FROM trips")
	require.Equal(t, "0", count, "a reader saw a part of the erasure")
}
