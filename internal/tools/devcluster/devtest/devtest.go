// Package devtest starts clusters of real processes for tests.
//
//	cluster := devtest.Start(t, devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}}})
//	connection, err := pgx.Connect(t.Context(), cluster.GetNode("eu").SQLURL)
package devtest

import (
	"cmp"
	"context"
	"maps"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

const (
	readyTimeout  = 2 * time.Minute
	statusTimeout = 10 * time.Second
	// failedClustersVariable names an existing directory to which the cluster of each failed test is moved.
	failedClustersVariable = "DOMICILE_FAILED_CLUSTERS"
)

var (
	wrongWriteSetPattern = regexp.MustCompile(`panic: gateway: resolved record .*`)
	exitReasonPattern    = regexp.MustCompile(`(?m)^(domicile|panic|fatal error): .*`)
)

// Options configure a test's cluster.
type Options struct {
	// Settings may be partial. The defaults are the regions eu, us and br, one node in each zone, one
	// log partition, free ports, and no delay (devcluster.RTTNone).
	Settings devcluster.Settings
	// Executable replaces the binary that BuildExecutable returns.
	Executable string
	// Environment holds KEY=value entries for the launched processes.
	Environment []string
	// AddedNodeCount is the number of nodes, beyond those of Settings, for which ports are reserved.
	AddedNodeCount int
}

// Cluster is a cluster that belongs to one test.
type Cluster struct {
	*devcluster.Cluster
	t testing.TB
}

// Start creates a cluster, and returns once every node is ready.
func Start(t testing.TB, options Options) *Cluster {
	t.Helper()
	cluster := Create(t, options)
	ctx, cancel := context.WithTimeout(t.Context(), readyTimeout)
	defer cancel()
	require.NoError(t, cluster.Up(ctx))
	return cluster
}

// Create returns a cluster in a temporary directory, without starting it. When the test ends, the
// cluster is killed and deleted, and its status and the ends of its logs are printed if the test failed. It is also
// killed and deleted if the test process dies.
func Create(t testing.TB, options Options) *Cluster {
	t.Helper()
	settings := options.Settings
	if len(settings.Regions) == 0 {
		settings.Regions = []string{"eu", "us", "br"}
	}
	settings.NodesPerZone = cmp.Or(settings.NodesPerZone, 1)
	settings.Partitions = cmp.Or(settings.Partitions, 1)
	settings.RTT = cmp.Or(settings.RTT, devcluster.RTTNone)
	if options.Executable == "" {
		options.Executable = BuildExecutable(t)
	}
	if settings.BasePort == 0 {
		settings.BasePort = ReservePorts(t, settings.CountPortsWithAddedNodes(options.AddedNodeCount))
	}

	_, isBenchmark := t.(*testing.B)
	if !isBenchmark {
		options.Environment = append([]string{workspace.VerifyWriteSetsVariable + "=1"}, options.Environment...)
	}

	parent, err := createProcessDirectoryOnce()
	require.NoError(t, err)
	directory, err := os.MkdirTemp(parent, "cluster-")
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, os.RemoveAll(directory)) })

	created, err := devcluster.Create(directory, settings,
		devcluster.Options{Executable: options.Executable, Environment: options.Environment, KillOnParentExit: true})
	require.NoError(t, err)
	cluster := &Cluster{Cluster: created, t: t}
	t.Cleanup(cluster.stop)
	return cluster
}

// ReservePorts returns the first of portCount consecutive ports that are reserved until the test ends.
func ReservePorts(t testing.TB, portCount int) int {
	t.Helper()
	basePort, release, err := devcluster.ReservePorts(portCount)
	require.NoError(t, err)
	t.Cleanup(release)
	return basePort
}

// ReadManifest returns the current content of cluster.json.
func (c *Cluster) ReadManifest() *devcluster.Manifest {
	c.t.Helper()
	manifest, err := devcluster.ReadManifest(c.GetDirectory())
	require.NoError(c.t, err)
	return manifest
}

// GetNode returns the first node of a region or zone, or the node with that name.
func (c *Cluster) GetNode(selector string) devcluster.Node {
	c.t.Helper()
	nodes, err := c.ReadManifest().SelectNodes(selector)
	require.NoError(c.t, err)
	return nodes[0]
}

// checkWriteSets fails the test if a node has ever stopped because a write set differed from its replay.
func (c *Cluster) checkWriteSets() {
	manifest, err := devcluster.ReadManifest(c.GetDirectory())
	if err != nil {
		return // the cluster never started
	}
	for _, node := range manifest.Nodes {
		log, _ := os.ReadFile(node.LogFile)
		if report := wrongWriteSetPattern.Find(log); report != nil {
			c.t.Errorf("%s: %s", node.Name, report)
		}
	}
}

// logReadiness logs the active faults, and why each node is not ready. .ci/test repeats these lines in its summary.
func (c *Cluster) logReadiness() {
	// The context of the test is canceled before its cleanup functions run.
	ctx, cancel := context.WithTimeout(context.Background(), statusTimeout)
	defer cancel()
	status, err := c.GetStatus(ctx)
	if err != nil {
		c.t.Logf("cluster status: unavailable: %v", err)
		return
	}
	namesByReason := map[string][]string{}
	for _, node := range status.Nodes {
		if exitReason := exitReasonPattern.FindString(devcluster.ReadLogTail(node.LogFile)); exitReason != "" {
			c.t.Logf("cluster status: %s has exited: %s", node.Name, exitReason)
		}
		reason := cmp.Or(node.Reason, "ready")
		namesByReason[reason] = append(namesByReason[reason], node.Name)
	}
	for _, reason := range slices.Sorted(maps.Keys(namesByReason)) {
		c.t.Logf("cluster status: %s: %s", strings.Join(namesByReason[reason], ", "), reason)
	}
	for _, fault := range status.Faults {
		c.t.Logf("cluster status: active fault: %s", fault)
	}
}

func (c *Cluster) stop() {
	if c.t.Failed() {
		c.logReadiness()
	}
	// The data is about to be deleted, so a graceful shutdown would only cost time.
	for _, region := range c.GetSettings().Regions {
		if _, err := c.Kill(region); err != nil {
			c.t.Errorf("kill %s: %v", region, err)
		}
	}
	if err := c.Down(); err != nil {
		c.t.Errorf("stop the cluster: %v", err)
	}
	c.checkWriteSets()
	if c.t.Failed() {
		c.t.Logf("log of the link proxy:\n%s", devcluster.ReadLogTail(c.GetProxyLogFile()))
		for _, node := range c.ReadManifest().Nodes {
			c.t.Logf("log of %s:\n%s", node.Name, devcluster.ReadLogTail(node.LogFile))
		}
		c.preserveDirectory()
	}
}

// preserveDirectory moves the cluster's directory into that of failedClustersVariable, if the variable is set.
func (c *Cluster) preserveDirectory() {
	if parent := os.Getenv(failedClustersVariable); parent != "" {
		destination := filepath.Join(parent, filepath.Base(c.GetDirectory()))
		require.NoError(c.t, os.Rename(c.GetDirectory(), destination))
		c.t.Logf("the cluster's directory was moved to %s", destination)
	}
}
