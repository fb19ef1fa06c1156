package e2e

import (
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/sql/parser"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// replaySettings has two log partitions, so that no record is logged as a write set.
var replaySettings = devcluster.Settings{Partitions: 2, CheckpointInterval: time.Second, LogRetention: time.Hour, RebuildAfter: time.Hour, PurgeDeadline: time.Hour}

// replayingZones run this build, and all other zones an earlier release.
var replayingZones = []string{"eu-c", "us-c", "br-c"}

// minReplayedRequestCount shows that the requests of a test do not all fail early.
const minReplayedRequestCount = 100

// replayScript is a file of SQL test data.
type replayScript struct {
	name     string
	requests []string
}

// unreplayedScripts have statements of several lines, or need the harness of package sql.
var unreplayedScripts = []string{"constructs.sql", "routines.sql", "schema.sql", "limits.txt", "rides.txt"}

// listReplayScripts returns one of partCount parts of the test data of the packages difftest and sql, in the source below root.
func listReplayScripts(t *testing.T, root string, part, partCount int) (scripts []replayScript) {
	var paths []string
	for _, pattern := range []string{"test/difftest/testdata/*.sql", "sql/testdata/*.txt", "sql/testdata/version[45]/*.txt"} {
		matches, err := filepath.Glob(filepath.Join(root, "internal", pattern))
		require.NoError(t, err)
		paths = append(paths, matches...)
	}
	for index, path := range paths {
		if index%partCount == part && !slices.Contains(unreplayedScripts, filepath.Base(path)) {
			scripts = append(scripts, replayScript{fmt.Sprint(index, " ", filepath.Base(path)), splitRequests(readText(t, path), filepath.Ext(path))})
		}
	}
	require.NotEmpty(t, scripts)
	return scripts
}

// splitRequests returns the query strings of a script, with their arguments as literals.
func splitRequests(script, extension string) (requests []string) {
	separator := map[string]string{".sql": "\n", ".txt": "\n\n"}[extension]
	for text := range strings.SplitSeq(script, separator) {
		text, _, _ = strings.Cut(text, "\n----\n")
		for strings.HasPrefix(text, `\`) {
			var directive string
			directive, text, _ = strings.Cut(text, "\n")
			if arguments, hasArguments := strings.CutPrefix(directive, `\arguments `); hasArguments {
				for index, argument := range slices.Backward(strings.Split(arguments, "|")) {
					text = strings.ReplaceAll(text, fmt.Sprint("$", index+1), parser.QuoteString(argument))
				}
			}
		}
		if text = strings.TrimLeft(text, "!? "); text != "" {
			requests = append(requests, text)
		}
	}
	return requests
}

// dropStatementsQuery lists the statements that make the names of a script's objects available to the next one.
const dropStatementsQuery = `
	SELECT 'DROP TABLE "' || schemaname || '"."' || tablename || '" CASCADE' FROM pg_tables WHERE schemaname NOT IN ('pg_catalog', 'information_schema', 'domicile')
	UNION ALL SELECT 'DROP ROUTINE "' || proname || '" CASCADE' FROM pg_proc p JOIN pg_namespace n ON n.oid = p.pronamespace WHERE nspname = 'public'`

// run ignores SQL errors, since no release supports every statement. It leaves one more role, so that the size of the catalog varies.
func (s replayScript) run(t *testing.T, cluster *devtest.Cluster, zone string) (successCount int) {
	c, startedAt := connect(t, cluster, zone), time.Now()
	c.query("SET statement_timeout = '10s'")
	for _, request := range s.requests {
		if _, err := c.tryQuery(request); err == nil {
			successCount++
		}
		require.False(t, c.IsClosed(), "%s: %s", s.name, request)
		if filepath.Ext(s.name) == ".txt" && c.PgConn().TxStatus() != 'I' {
			_, _ = c.tryQuery("COMMIT") // each case is one transaction
		}
	}
	require.NoError(t, c.Close(t.Context()))
	t.Logf("%s: %d of %d requests have succeeded in %v", s.name, successCount, len(s.requests), time.Since(startedAt))

	c = connect(t, cluster, zone)
	drops := c.query(dropStatementsQuery)
	if _, err := c.tryQuery(drops); err != nil {
		for drop := range strings.SplitSeq(drops, ";") {
			_, _ = c.tryQuery(drop)
		}
	}
	c.query(fmt.Sprintf(`CREATE ROLE "after %s"`, s.name))
	require.NoError(t, c.Close(t.Context()))
	return successCount
}

// Both builds replay every transaction of the SQL test data at the earlier cluster version. Their digests differ if a change of a
// result, an error, a step count or a stored byte lacks its gate: see docs/upgrades.md.
func TestBothBuildsReplayTheTestDataAlike(t *testing.T) {
	t.Parallel()
	const partCount = 3
	for part := range partCount {
		for build, zone := range map[string]string{"earlier": "eu-a", "later": "eu-c"} {
			t.Run(fmt.Sprintf("part %d at the %s gateway", part, build), func(t *testing.T) {
				t.Parallel()
				cluster := devtest.Start(t, devtest.Options{Settings: replaySettings, Executable: devtest.BuildReleaseExecutable(t, latestRelease)})
				for _, replaying := range replayingZones {
					require.NoError(t, cluster.WithExecutable(devtest.BuildExecutable(t)).Restart(newProgressContext(t), replaying))
				}
				connect(t, cluster, zone).query("CREATE TABLE first_write (id int); INSERT INTO first_write VALUES (1)")
				successCount := 0
				for _, script := range listReplayScripts(t, "../../..", part, partCount) {
					scriptSuccessCount := script.run(t, cluster, zone)
					require.Positive(t, scriptSuccessCount, script.name)
					successCount += scriptSuccessCount
					requireEqualDigests(t, cluster)
				}
				require.Greater(t, successCount, minReplayedRequestCount)
			})
		}
	}
}

// Three zones are down while an earlier release runs the test data, and replay its log with this build. The others have stored
// that release's own results.
func TestLogsOfEarlierReleasesReplayAlike(t *testing.T) {
	t.Parallel()
	const partCount = 2
	for _, commit := range []string{"e670546", "bd2cc5f", "74db538", "a83b7af"} {
		for part := range partCount {
			t.Run(fmt.Sprintf("%s part %d", commit, part), func(t *testing.T) {
				t.Parallel()
				cluster := devtest.Start(t, devtest.Options{Settings: replaySettings, Executable: devtest.BuildReleaseExecutable(t, commit)})
				for _, zone := range replayingZones {
					applyFault(t, cluster.Kill, zone)
				}
				successCount := 0
				for _, script := range listReplayScripts(t, devtest.GetReleaseSource(t, "a83b7af"), part, partCount) {
					successCount += script.run(t, cluster, "eu-a")
				}
				require.Greater(t, successCount, minReplayedRequestCount)
				const name = "domicile_checkpoints_total"
				for _, zone := range []string{"eu-a", "eu-b", "us-a", "us-b", "br-a", "br-b"} {
					target := readMetric(t, cluster.GetNode(zone), name) + 2
					waitUntil(t, zone+" has checkpointed", func() bool { return readMetric(t, cluster.GetNode(zone), name) >= target })
				}
				killAllNodes(t, cluster)
				require.NoError(t, cluster.Down()) // the link proxy has the earlier release too
				require.NoError(t, cluster.WithExecutable(devtest.BuildExecutable(t)).Up(newProgressContext(t)))
				requireEqualDigests(t, cluster)
				for _, zone := range replayingZones {
					require.NotContains(t, readText(t, cluster.GetNode(zone).LogFile), "receiving a snapshot", "%s must replay the log", zone)
				}
			})
		}
	}
}
