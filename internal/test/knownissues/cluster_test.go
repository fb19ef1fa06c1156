package knownissues

import (
	"bytes"
	"context"
	"errors"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/check"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	// setupTimeout bounds each step that must succeed. It allows for a saturated machine.
	setupTimeout  = 4 * time.Minute
	pollInterval  = 250 * time.Millisecond
	purgeDeadline = 10 * time.Second
	memoryMiB     = 512
	// maxAddedNodeCount is the number of nodes that a case may add to its cluster.
	maxAddedNodeCount = 2
)

var (
	oneRegion        = newSettings(1, "eu")
	twoRegions       = newSettings(1, "eu", "us")
	threeRegions     = newSettings(1, "eu", "us", "br")
	fiveRegions      = newSettings(1, "eu", "us", "in", "br", "jp")
	twoNodesPerZone  = newSettings(2, "eu")
	lowMemoryRegion  = &devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: memoryMiB / 2}
	compressedRegion = &devcluster.Settings{Regions: []string{"eu"}, MemoryMiB: memoryMiB}
)

func newSettings(nodesPerZone int, regions ...string) *devcluster.Settings {
	return &devcluster.Settings{
		Regions: regions, NodesPerZone: nodesPerZone, Capture: true,
		MemoryMiB: memoryMiB, PurgeDeadline: purgeDeadline, CheckpointInterval: 2 * time.Second,
	}
}

// cluster is a running cluster whose methods fail t if a set-up step fails.
type cluster struct {
	*devtest.Cluster
	t *testing.T
}

func startCluster(t *testing.T, settings *devcluster.Settings) *cluster {
	t.Helper()
	c := &cluster{Cluster: devtest.Create(t, devtest.Options{Settings: *settings, AddedNodeCount: maxAddedNodeCount}), t: t}
	c.startAllNodes()
	return c
}

// startAllNodes starts the stopped nodes, and returns once every node is ready.
func (c *cluster) startAllNodes() {
	c.t.Helper()
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	require.NoError(c.t, c.Up(ctx))
}

// pollCondition reports whether condition became true within timeout.
func pollCondition(timeout time.Duration, condition func() bool) bool {
	for deadline := time.Now().Add(timeout); !condition(); time.Sleep(pollInterval) {
		if time.Now().After(deadline) {
			return false
		}
	}
	return true
}

func (c *cluster) waitUntil(description string, condition func() bool) {
	c.t.Helper()
	require.True(c.t, pollCondition(setupTimeout, condition), "timed out waiting until %s", description)
}

// applyToNodes calls an operation such as Kill or Start for each selector.
func (c *cluster) applyToNodes(operation func(string) ([]string, error), selectors ...string) {
	c.t.Helper()
	for _, selector := range selectors {
		_, err := operation(selector)
		require.NoError(c.t, err)
	}
}

func (c *cluster) isolateNodes(selector string) {
	c.t.Helper()
	require.NoError(c.t, c.Cut(c.t.Context(), selector, ""))
}

func (c *cluster) healLinks() {
	c.t.Helper()
	require.NoError(c.t, c.Heal(c.t.Context()))
}

// waitForMetric returns the value of a node's metric once it is at least minimum.
func (c *cluster) waitForMetric(selector, name string, minimum float64) (value float64) {
	c.t.Helper()
	c.waitUntil(name+" of "+selector+" has risen", func() bool {
		var err error
		value, err = check.ReadMetric(c.t.Context(), c.GetNode(selector), name)
		return err == nil && value >= minimum
	})
	return value
}

// waitForCheckpoints returns once each node has a checkpoint that started after the call.
func (c *cluster) waitForCheckpoints(selectors ...string) {
	c.t.Helper()
	const name = "domicile_checkpoints_total"
	counts := map[string]float64{}
	for _, selector := range selectors {
		counts[selector] = c.waitForMetric(selector, name, 0)
	}
	for selector, count := range counts {
		c.waitForMetric(selector, name, count+2)
	}
}

func (c *cluster) hasLogged(selector, text string) bool {
	c.t.Helper()
	return c.containsText(c.GetNode(selector).LogFile, text)
}

// containsText reports whether a file at or below root contains text. Nodes may delete files meanwhile.
func (c *cluster) containsText(root, text string) (isFound bool) {
	c.t.Helper()
	require.NoError(c.t, filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err == nil && entry.Type().IsRegular() {
			var content []byte
			content, err = os.ReadFile(path)
			if isFound = bytes.Contains(content, []byte(text)); isFound {
				return fs.SkipAll
			}
		}
		if path != root && errors.Is(err, fs.ErrNotExist) {
			return nil
		}
		return err
	}))
	return isFound
}

func (c *cluster) tryCommand(arguments ...string) (string, error) {
	ctx, cancel := context.WithTimeout(c.t.Context(), setupTimeout)
	defer cancel()
	output, err := exec.CommandContext(ctx, c.GetOptions().Executable, arguments...).CombinedOutput()
	c.t.Logf("domicile %s: error %v, output %s", strings.Join(arguments, " "), err, output)
	return string(output), err
}

// runCommand runs a domicile command on the cluster's directory, and returns its output.
func (c *cluster) runCommand(arguments ...string) string {
	c.t.Helper()
	output, err := c.tryCommand(append(arguments, "--dir", c.GetDirectory())...)
	require.NoError(c.t, err)
	return output
}
