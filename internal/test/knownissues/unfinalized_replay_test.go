package knownissues

import (
	"fmt"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// restartAtVersion4 replaces the cluster by an empty one that release v0.4 has created, and that this build runs without a finalization.
func (c *cluster) restartAtVersion4() {
	c.applyToNodes(c.Wipe, "eu")
	require.NoError(c.t, c.Down())
	require.NoError(c.t, c.WithExecutable(devtest.BuildReleaseExecutable(c.t, "a83b7af")).Up(c.t.Context()))
	c.openSession("eu").runSQL("CREATE TABLE results (id int PRIMARY KEY, is_contained bool)")
	require.NoError(c.t, c.Down())
	c.startAllNodes()
}

// The call makes 24,500,000 comparisons, and a write may take 20,000,000 steps. With 100,000 elements it would take hours.
func compareLargeDocumentsAtVersion4(c *cluster) string {
	c.restartAtVersion4()
	_, err := c.openSession("eu").trySQL(`INSERT INTO results SELECT 1, jsonb_agg(jsonb_build_object('id', g, 'n', 1)) @> jsonb_agg(jsonb_build_object('id', g))
		FROM generate_series(1, 7000) g`)
	if err != nil {
		return ""
	}
	return "the write exceeds its steps, and commits"
}

// eu-b has no client, so only the replay uses its memory.
func replayWideRowAtVersion4(c *cluster) string {
	const columnCount = 60
	c.restartAtVersion4()
	s := c.openSession("eu-a")
	s.runSQL("CREATE TABLE wide (id int PRIMARY KEY, " + formatList("c%d text", ",", columnCount) + ")")
	s.runSQL("CREATE TABLE sources (id int PRIMARY KEY, body text, is_copied bool)")
	s.runSQL("INSERT INTO sources VALUES (1, repeat('x', 20000000), false)")
	// A replay may take twice the steps of its dry run, which the loop provides.
	insert := `DECLARE v text; BEGIN FOR i IN 1..4000000 LOOP END LOOP;
		SELECT CASE WHEN is_copied THEN body END INTO v FROM sources;
		INSERT INTO wide VALUES (1` + strings.Repeat(", v", columnCount) + "); END"
	require.Error(c.t, c.tryAcrossWrites(insert, "UPDATE sources SET is_copied = true"))
	s.runSQL("INSERT INTO wide VALUES (1) ON CONFLICT DO NOTHING")
	replica := c.openSession("eu-b")
	replica.continueSession(s)
	replica.runSQL("SELECT id FROM wide")
	peakMiB := c.readPeakMemoryMiB("eu-b")
	c.t.Logf("peak resident size of eu-b: %d MiB", peakMiB)
	if peakMiB > 2*c.GetSettings().MemoryMiB {
		return fmt.Sprintf("the replica used %d MiB", peakMiB)
	}
	return ""
}
