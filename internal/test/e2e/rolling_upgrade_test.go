package e2e

import (
	"crypto/sha256"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// testBuild runs the commands of one executable against a cluster.
type testBuild struct {
	t          *testing.T
	cluster    *devtest.Cluster
	executable string
	// maxVersion is the clusterversion.Max of executable.
	maxVersion clusterversion.Version
}

func (b testBuild) tryCommand(arguments ...string) (string, error) {
	output, err := exec.CommandContext(b.t.Context(), b.executable, append(arguments, "--dir", b.cluster.GetDirectory())...).CombinedOutput()
	return string(output), err
}

func (b testBuild) runCommand(arguments ...string) string {
	b.t.Helper()
	output, err := b.tryCommand(arguments...)
	require.NoError(b.t, err, output)
	return output
}

// restartNodes does not use 'dev restart', whose processes would outlive a test that dies.
func (b testBuild) restartNodes(selector string) error {
	return b.cluster.WithExecutable(b.executable).Restart(newProgressContext(b.t), selector)
}

// requireRefusedFinalization repeats the command while more members than expected miss its timeout, as on a starved machine.
func (b testBuild) requireRefusedFinalization(expected string) {
	b.t.Helper()
	waitUntil(b.t, "the finalization is refused with "+expected, func() bool {
		output, err := b.tryCommand("upgrade", "finalize")
		require.Error(b.t, err, output)
		return strings.HasSuffix(output, fmt.Sprintf("cluster version %d needs every member: %s\n", b.maxVersion, expected))
	})
}

func formatVersionLine(version clusterversion.Version) string {
	return fmt.Sprintf("The cluster version is %d.", version)
}

func (b testBuild) finalizeUpgrade() {
	b.t.Helper()
	waitUntil(b.t, "every member has answered the finalization", func() bool {
		output, err := b.tryCommand("upgrade", "finalize")
		if strings.Contains(output, "no answer") {
			return false
		}
		require.NoError(b.t, err, output)
		require.Contains(b.t, output, formatVersionLine(b.maxVersion))
		return true
	})
}

func (b testBuild) hasPassedEarlierPrograms() bool {
	return strings.Contains(b.runCommand("upgrade", "status"), "No member will execute a transaction of an earlier version again.")
}

// requireRefusedStart starts the stopped node with the given name, and expects it to exit because of the cluster version.
func (b testBuild) requireRefusedStart(name string) {
	b.t.Helper()
	applyFault(b.t, b.cluster.WithExecutable(b.executable).Start, name)
	waitUntil(b.t, name+" has exited", func() bool {
		_, err := b.cluster.GetStatus(b.t.Context())
		return err == nil && b.cluster.GetNode(name).PID == 0
	})
	require.Regexp(b.t, fmt.Sprintf(`has cluster version %d, and this release supports (\d to )?%d: the upgrade has been finalized, so start the later release\n$`,
		b.maxVersion+1, b.maxVersion), readText(b.t, b.cluster.GetNode(name).LogFile))
}

// hashFiles returns the hash of each file below root, by path.
func hashFiles(t *testing.T, root string) map[string][sha256.Size]byte {
	hashes := map[string][sha256.Size]byte{}
	require.NoError(t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			hashes[path] = sha256.Sum256([]byte(readText(t, path)))
		}
		return err
	}))
	return hashes
}

// readNewestLogVersion returns the format version of the last log segment of a stopped node.
func readNewestLogVersion(t *testing.T, node devcluster.Node) byte {
	paths, err := filepath.Glob(filepath.Join(node.DataDirectory, "log", "*.log"))
	require.NoError(t, err)
	content, err := os.ReadFile(paths[len(paths)-1])
	require.NoError(t, err)
	return content[len("DMCLOG")]
}

// voucherSchema stores results of to_hex, and definitions that call it.
const voucherSchema = `
	CREATE TABLE vouchers (id int PRIMARY KEY, n int, code text CHECK (code = to_hex(n)));
	CREATE UNIQUE INDEX vouchers_by_code ON vouchers (to_hex(n));
	CREATE UNIQUE INDEX vouchers_of_one_code ON vouchers (code) WHERE to_hex(n) = 'ab';
	CREATE INDEX vouchers_by_length ON vouchers (length(code));
	CREATE VIEW voucher_codes AS SELECT to_hex(n) FROM vouchers;
	INSERT INTO vouchers VALUES (1, 171, 'ab'), (2, 255, 'ff')`

// checkVouchers requires that the definitions of voucherSchema have kept their meaning, and that statements get finalizedTag.
func checkVouchers(c client, finalizedTag string) {
	c.requireRows("1", "SELECT id FROM vouchers WHERE to_hex(n) = '"+finalizedTag+"'")
	c.requireRows("1", "SELECT count(*) FROM vouchers WHERE to_hex(n) IN ('ab', 'AB')")
	c.requireCode("23505", "INSERT INTO vouchers VALUES (3, 255, 'ff')")
	c.requireRows("2", "INSERT INTO vouchers VALUES (3, 255, 'ff') ON CONFLICT (to_hex(n)) DO UPDATE SET code = 'ff' RETURNING id")
	c.query("DELETE FROM vouchers WHERE id = 1; INSERT INTO vouchers VALUES (4, 171, 'ab')")
	c.requireRows("4;2", "SELECT id FROM vouchers WHERE to_hex(n) > '' ORDER BY to_hex(n)")
	c.requireRows("ab;ff", "SELECT * FROM voucher_codes ORDER BY 1")
	require.Contains(c.t, c.query("EXPLAIN SELECT id FROM vouchers WHERE length(code) = 2"), "vouchers_by_length")
	c.query("DROP INDEX vouchers_by_code; CREATE UNIQUE INDEX vouchers_by_code ON vouchers (to_hex(n))")
	require.Contains(c.t, c.query("EXPLAIN SELECT id FROM vouchers WHERE to_hex(n) = 'x'"), "vouchers_by_code")
	c.requireRows("4", "SELECT id FROM vouchers WHERE to_hex(n) = '"+finalizedTag+"'")
}

// A later build replaces an earlier one node by node, under load and while br is cut off.
func TestRollingUpgrade(t *testing.T) {
	t.Parallel()
	t.Run("from "+latestRelease, func(t *testing.T) {
		t.Parallel()
		checkRollingUpgrade(t, devtest.BuildReleaseExecutable(t, latestRelease), devtest.BuildExecutable(t), clusterversion.Max, currentTag)
	})
	t.Run("to the next release", func(t *testing.T) {
		t.Parallel()
		checkRollingUpgrade(t, devtest.BuildExecutable(t), devtest.BuildNextExecutable(t), clusterversion.Max+1, nextTag)
	})
}

// checkRollingUpgrade raises the cluster version to version, at which to_hex(171) is finalizedTag.
func checkRollingUpgrade(t *testing.T, earlierExecutable, nextExecutable string, version clusterversion.Version, finalizedTag string) {
	cluster := devtest.Start(t, devtest.Options{Executable: earlierExecutable})
	earlier, next := testBuild{t, cluster, earlierExecutable, version - 1}, testBuild{t, cluster, nextExecutable, version}
	load := startUpgradeLoad(t, cluster, finalizedTag)
	connect(t, cluster, "eu-b").query(voucherSchema)
	load.waitForProgress()
	require.NoError(t, cluster.Cut(t.Context(), "br", ""))
	load.waitForProgress()

	var restarts errgroup.Group
	restarts.Go(func() error { return next.restartNodes("br") })
	require.NoError(t, next.restartNodes("eu"))
	load.waitForProgress()
	// The drain takes a checkpoint, so the earlier release reads one of the next, beside its log segments.
	require.NoError(t, earlier.restartNodes("eu-a-1"))
	require.NoError(t, next.restartNodes("us"))
	require.NoError(t, restarts.Wait())
	load.waitForProgress()
	next.requireRefusedFinalization("an earlier release runs on eu-a-1; no answer from br-a-1, br-b-1, br-c-1")

	require.NoError(t, cluster.Heal(t.Context()))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	next.requireRefusedFinalization("an earlier release runs on eu-a-1")
	applyFault(t, cluster.Stop, "eu-a-1")
	next.requireRefusedFinalization("no answer from eu-a-1")
	require.NoError(t, next.restartNodes("eu-a-1"))
	require.NoError(t, cluster.WaitUntilReady(t.Context()))
	load.waitForProgress()

	// A transaction that spans the finalization fails only if the client has seen a result that changes.
	unaffected, affected := connect(t, cluster, "eu-b"), connect(t, cluster, "us-b")
	unaffected.query("BEGIN; INSERT INTO workers VALUES ('eu', 100)")
	affected.requireRows(currentTag, "BEGIN; INSERT INTO workers VALUES ('us', 171) RETURNING to_hex(id)")
	load.mayBeFinalized.Store(true)
	next.finalizeUpgrade()
	for _, node := range cluster.ReadManifest().Nodes {
		require.EqualValues(t, version, readMetric(t, node, "domicile_cluster_version"), node.Name)
		reader := connect(t, cluster, node.Name)
		waitUntil(t, node.Name+" has entered the new era", func() bool { return reader.query("SELECT to_hex(171)") == finalizedTag })
		require.NoError(t, reader.Close(t.Context()))
	}
	load.isFinalized.Store(true)
	unaffected.query("COMMIT")
	if finalizedTag == currentTag {
		affected.query("COMMIT")
	} else {
		affected.requireCode("40001", "COMMIT")
	}
	load.waitForProgress()
	load.stop()
	waitUntil(t, "the end of the earlier programs is recorded", next.hasPassedEarlierPrograms)
	checkVouchers(connect(t, cluster, "eu-b"), finalizedTag)

	// Every node reads its checkpoint and its log segments of both versions. br-c-1 loses its disk, and with that the version.
	waitForCheckpoints(t, cluster, 1)
	killAllNodes(t, cluster)
	before := hashFiles(t, cluster.GetNode("us-c-1").DataDirectory)
	earlier.requireRefusedStart("us-c-1")
	require.Equal(t, before, hashFiles(t, cluster.GetNode("us-c-1").DataDirectory))
	require.NoError(t, cluster.WithExecutable(nextExecutable).Up(t.Context()))
	applyFault(t, cluster.Wipe, "br-c-1")
	earlier.requireRefusedStart("br-c-1")
	require.NoError(t, cluster.WithExecutable(nextExecutable).Up(t.Context()))
	for _, node := range cluster.ReadManifest().Nodes {
		load.requireSteps(cluster, node.Name)
		// A node that misreads its files takes their data from its peers, so the rows do not show that.
		require.NotContains(t, readText(t, node.LogFile), "corrupt", node.Name)
	}
	requireEqualDigests(t, cluster)
	killAllNodes(t, cluster)
	require.EqualValues(t, version, readNewestLogVersion(t, cluster.GetNode("eu-a-1")))
}

// A backup has the cluster's version, whichever release writes it. A new cluster starts with the newest version of its release.
func TestBackupsAcrossAnUpgrade(t *testing.T) {
	t.Parallel()
	nextExecutable, settings := devtest.BuildNextExecutable(t), devcluster.Settings{Regions: []string{"eu"}, BackupDirectory: t.TempDir()}
	cluster := devtest.Start(t, devtest.Options{Settings: settings})
	earlier, next := testBuild{t, cluster, devtest.BuildExecutable(t), clusterversion.Max}, testBuild{t, cluster, nextExecutable, clusterversion.Max + 1}
	require.Contains(t, earlier.runCommand("upgrade", "finalize"), formatVersionLine(earlier.maxVersion))
	connect(t, cluster, "eu").query("CREATE TABLE people (home region, id int, name personal.text, PRIMARY KEY (home, id)); INSERT INTO people VALUES ('eu', 1, 'first')")
	startNewCluster := func(build testBuild) {
		applyFault(t, cluster.Wipe, "eu")
		require.NoError(t, cluster.WithExecutable(build.executable).Up(t.Context()))
	}
	killAllNodes(t, cluster)
	require.NoError(t, cluster.WithExecutable(nextExecutable).Up(t.Context()))
	earlier.runCommand("backup", "--name", "before")

	startNewCluster(next)
	require.Contains(t, next.runCommand("upgrade", "status"), formatVersionLine(next.maxVersion))
	next.runCommand("restore", "before")
	connect(t, cluster, "eu").requireRows("first|"+nextTag, "SELECT name, to_hex(171) FROM people")

	startNewCluster(earlier)
	earlier.runCommand("restore", "before")
	earlier.runCommand("backup", "take-over")
	killAllNodes(t, cluster)
	require.NoError(t, cluster.WithExecutable(nextExecutable).Up(t.Context()))
	next.finalizeUpgrade()
	connect(t, cluster, "eu").query("INSERT INTO people VALUES ('eu', 2, 'second')")
	next.runCommand("backup", "--name", "after")

	startNewCluster(earlier)
	output, err := earlier.tryCommand("restore", "after")
	require.Error(t, err, output)
	require.Contains(t, output, fmt.Sprint("format version ", next.maxVersion))
	killAllNodes(t, cluster)
	require.NoError(t, cluster.WithExecutable(nextExecutable).Up(t.Context()))
	output, err = next.tryCommand("restore", "after")
	require.Error(t, err, output)
	require.Contains(t, output, "run 'domicile upgrade finalize' first")
	next.finalizeUpgrade()
	next.runCommand("restore", "after")
	connect(t, cluster, "eu").requireRows("first;second", "SELECT name FROM people ORDER BY id")
}

// A node that is down may replay programs of the earlier version when it returns.
func TestEndOfEarlierProgramsAwaitsEveryMember(t *testing.T) {
	t.Parallel()
	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu"}, CheckpointInterval: 4 * time.Second}})
	require.True(t, testBuild{t, cluster, devtest.BuildExecutable(t), clusterversion.Max}.hasPassedEarlierPrograms(), "a new cluster has none")
	next := testBuild{t, cluster, devtest.BuildNextExecutable(t), clusterversion.Max + 1}
	require.NoError(t, next.restartNodes("eu"))
	next.finalizeUpgrade()
	applyFault(t, cluster.Kill, "eu-c-1")
	const name = "domicile_checkpoints_total"
	target := readMetric(t, cluster.GetNode("eu-a"), name) + 4
	waitUntil(t, "eu-a has checkpointed", func() bool { return readMetric(t, cluster.GetNode("eu-a"), name) >= target })
	require.False(t, next.hasPassedEarlierPrograms())
	applyFault(t, cluster.WithExecutable(next.executable).Start, "eu-c-1")
	waitUntil(t, "the end of the earlier programs is recorded", next.hasPassedEarlierPrograms)
}
