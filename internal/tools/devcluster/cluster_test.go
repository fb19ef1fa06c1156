package devcluster_test

import (
	"context"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

const (
	testTimeout  = 30 * time.Second
	pollInterval = 5 * time.Millisecond
)

func newFakeOptions(environment ...string) devtest.Options {
	return devtest.Options{Settings: devcluster.Settings{Regions: []string{"eu", "br"}}, Executable: os.Args[0], Environment: environment}
}

// getStates returns the first letter of each node's state, and then of the proxy's: "rrrpss r".
func getStates(t *testing.T, cluster *devcluster.Cluster) string {
	status, err := cluster.GetStatus(t.Context())
	require.NoError(t, err)
	var states []byte
	for _, node := range status.Nodes {
		states = append(states, node.State[0])
	}
	return string(append(states, ' ', status.Proxy[0]))
}

func fetchText(t *testing.T, address string) string {
	response, err := http.Get(address)
	require.NoError(t, err)
	defer func() { _ = response.Body.Close() }()
	body, err := io.ReadAll(response.Body)
	require.NoError(t, err)
	require.Equal(t, http.StatusOK, response.StatusCode, "%s", body)
	return string(body)
}

func readText(t *testing.T, pathElements ...string) string {
	data, err := os.ReadFile(filepath.Join(pathElements...))
	require.NoError(t, err)
	return string(data)
}

// isDelivered sends text from one node to another, and reports whether it arrives within timeout.
func isDelivered(t *testing.T, cluster *devtest.Cluster, from, to, text string, timeout time.Duration) bool {
	fetchText(t, cluster.GetNode(from).HTTPURL+"/send?"+url.Values{"to": {to}, "text": {text}}.Encode())
	for deadline := time.Now().Add(timeout); time.Now().Before(deadline); time.Sleep(pollInterval) {
		if strings.Contains(readText(t, cluster.GetNode(to).DataDirectory, "received"), text) {
			return true
		}
	}
	return false
}

func TestUpWritesManifestAndConfig(t *testing.T) {
	options := newFakeOptions("GOMAXPROCS=7")
	options.Settings = devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 2, Partitions: 3, Capture: true, CheckpointInterval: time.Second}
	cluster := devtest.Start(t, options)
	directory, basePort := cluster.GetDirectory(), cluster.GetSettings().BasePort

	var manifest map[string][]map[string]any
	require.NoError(t, json.Unmarshal([]byte(readText(t, directory, "cluster.json")), &manifest))
	require.Len(t, manifest, 1)
	require.Len(t, manifest["nodes"], 6)
	node := cluster.GetNode("eu-b-2")
	require.Equal(t, map[string]any{
		"name": "eu-b-2", "region": "eu", "zone": "eu-b", "pid": float64(node.PID),
		"sql_url":  fmt.Sprintf("postgres://domicile@127.0.0.1:%d/domicile?sslmode=disable", basePort+3),
		"http_url": fmt.Sprintf("http://127.0.0.1:%d", basePort+9),
		"data_dir": directory + "/data/eu-b-2", "log_file": directory + "/logs/eu-b-2.log",
	}, manifest["nodes"][3])
	require.Contains(t, readText(t, fmt.Sprintf("/proc/%d/cmdline", node.PID)), "--name\x00eu-b-2")
	require.Equal(t, "7", fetchText(t, node.HTTPURL+"/maxprocs"))

	loaded, err := config.Load(filepath.Join(directory, "config.json"))
	require.NoError(t, err)
	loaded.Nodes = nil
	require.Equal(t, &config.Cluster{
		Version: 1, Regions: []string{"eu"}, PartitionsPerHome: 3, DisableCompression: true, DisableEncryption: true, CheckpointIntervalMS: 1000,
		BackupDirectories: map[string]string{"eu": filepath.Join(cluster.GetDirectory(), "backups", "eu")},
	}, loaded)
}

func TestProcessVerbs(t *testing.T) {
	cluster := devtest.Start(t, newFakeOptions())
	runVerb := func(verb func(string) ([]string, error), selector, expectedNames, expectedStates string) {
		t.Helper()
		names, err := verb(selector)
		require.NoError(t, err)
		require.Equal(t, expectedNames, strings.Join(names, " "))
		require.Equal(t, expectedStates, getStates(t, cluster.Cluster))
	}
	require.True(t, isDelivered(t, cluster, "br", "eu-a-1", "kept", testTimeout))
	require.True(t, isDelivered(t, cluster, "br", "eu-b-1", "wiped", testTimeout))
	untouchedPID := cluster.GetNode("eu-c").PID

	runVerb(cluster.Kill, "eu-a", "eu-a-1", "srrrrr r")
	require.Zero(t, cluster.GetNode("eu-a").PID)
	runVerb(cluster.Kill, "eu-a", "", "srrrrr r")
	runVerb(cluster.Pause, "br", "br-a-1 br-b-1 br-c-1", "srrppp r")
	runVerb(cluster.Resume, "br-b-1", "br-b-1", "srrprp r")
	runVerb(cluster.Wipe, "eu-b-1", "eu-b-1", "ssrprp r")
	require.NoDirExists(t, cluster.GetNode("eu-b").DataDirectory)
	runVerb(cluster.Start, "eu", "eu-a-1 eu-b-1", "rrrprp r")
	require.Equal(t, untouchedPID, cluster.GetNode("eu-c").PID)
	_, err := cluster.Kill("eu-d")
	require.ErrorContains(t, err, `no region, zone or node is named "eu-d"`)

	require.NoError(t, cluster.Down())
	require.Equal(t, "ssssss s", getStates(t, cluster.Cluster))
	require.Contains(t, readText(t, cluster.GetNode("br-a").LogFile), "orderly shutdown", "the paused node must handle SIGTERM")
	require.ErrorContains(t, cluster.Heal(t.Context()), "link proxy is not running")

	require.NoError(t, cluster.Up(t.Context()))
	require.Equal(t, "kept", readText(t, cluster.GetNode("eu-a").DataDirectory, "received"))
	require.Empty(t, readText(t, cluster.GetNode("eu-b").DataDirectory, "received"))
}

func TestConcurrentUpLaunchesEachProcessOnce(t *testing.T) {
	cluster := devtest.Create(t, newFakeOptions())
	var group errgroup.Group
	for range 4 {
		group.Go(func() error { return cluster.Up(t.Context()) })
	}
	require.NoError(t, group.Wait())
	for _, node := range cluster.ReadManifest().Nodes {
		require.Equal(t, 1, strings.Count(readText(t, node.LogFile), "launched at"))
	}
}

func TestManifestDropsPIDOfCrashedNode(t *testing.T) {
	cluster := devtest.Start(t, newFakeOptions())
	pid := cluster.GetNode("br").PID
	require.Positive(t, pid)
	require.NoError(t, syscall.Kill(pid, syscall.SIGKILL))
	require.Eventually(t, func() bool { return cluster.GetNode("br").PID == 0 }, testTimeout, pollInterval)
}

func TestLinkVerbs(t *testing.T) {
	const silenceWindow = 400 * time.Millisecond
	options := newFakeOptions()
	options.Settings.RTT, options.Settings.Capture = devcluster.RTTZalenta, true
	cluster, ctx := devtest.Start(t, options), t.Context()
	requireTransitTime := func(text string, minimum time.Duration) {
		start := time.Now()
		require.True(t, isDelivered(t, cluster, "eu-a", "br-a-1", text, testTimeout))
		require.Greater(t, time.Since(start), minimum)
	}
	requireTransitTime("canary", 99*time.Millisecond)
	require.Contains(t, readText(t, cluster.CaptureDirectory(), "eu-br.bin"), "canary")
	require.NoError(t, cluster.Delay(ctx, "br", 150*time.Millisecond))
	requireTransitTime("delayed", 249*time.Millisecond)
	require.NoError(t, cluster.Heal(ctx))

	require.NoError(t, cluster.Cut(ctx, "eu", "eu-a"))
	require.False(t, isDelivered(t, cluster, "eu-b", "eu-a-1", "zone cut", silenceWindow))
	require.True(t, isDelivered(t, cluster, "eu-a", "br-a-1", "beside the zone cut", testTimeout))
	require.NoError(t, cluster.Cut(ctx, "eu", ""))
	require.False(t, isDelivered(t, cluster, "br-c", "eu-c-1", "region cut", silenceWindow))
	require.True(t, isDelivered(t, cluster, "eu-b", "eu-c-1", "inside eu", testTimeout))
	require.NotContains(t, readText(t, cluster.CaptureDirectory(), "eu-br.bin"), "inside eu")
	require.ErrorContains(t, cluster.Cut(ctx, "eu-a", "eu-a-1"), "no node is on the other side")
	status, err := cluster.GetStatus(ctx)
	require.NoError(t, err)
	require.Equal(t, []string{"cut eu from eu-a", "cut eu"}, status.Faults)

	require.NoError(t, cluster.Heal(ctx))
	require.True(t, isDelivered(t, cluster, "br-c", "eu-c-1", "healed", testTimeout))
}

func TestUpFailsWithLogOfExitedNode(t *testing.T) {
	cluster := devtest.Create(t, newFakeOptions(crashVariable+"=br-b-1"))
	_, err := cluster.Start("eu-a")
	require.NoError(t, err)
	err = cluster.Up(t.Context())
	require.ErrorContains(t, err, "br-b-1 exited")
	require.ErrorContains(t, err, "injected startup failure")
	require.Equal(t, "rsssss r", getStates(t, cluster.Cluster), "Up must stop only what it launched")
}

func TestWaitUntilReadyNamesTheUnreadyNode(t *testing.T) {
	cluster := devtest.Create(t, newFakeOptions(neverReadyVariable+"=eu-c-1"))
	for _, region := range cluster.GetSettings().Regions {
		_, err := cluster.Start(region)
		require.NoError(t, err)
	}
	require.Eventually(t, func() bool {
		ctx, cancel := context.WithTimeout(t.Context(), 500*time.Millisecond)
		defer cancel()
		err := cluster.WaitUntilReady(ctx)
		return err != nil && strings.HasSuffix(err.Error(), "deadline exceeded\n  eu-c-1: /readyz returned 503: no quorum")
	}, testTimeout, pollInterval)
}

func TestBusyPortIsReportedBeforeAnyChange(t *testing.T) {
	cluster := devtest.Create(t, newFakeOptions())
	address := strings.TrimPrefix(cluster.GetNode("br-c").HTTPURL, "http://")
	listener, err := net.Listen("tcp", address)
	require.NoError(t, err)
	defer func() { _ = listener.Close() }()

	require.ErrorContains(t, cluster.Up(t.Context()), "cannot start br-c-1: address "+address+" is in use")
	require.Equal(t, "ssssss s", getStates(t, cluster.Cluster))
	directory := filepath.Join(t.TempDir(), "second")
	_, err = devcluster.Create(directory, cluster.GetSettings(), devcluster.Options{})
	require.ErrorContains(t, err, "--base-port")
	require.NoDirExists(t, directory)
}

func TestCreateRefusesForeignData(t *testing.T) {
	settings, directory := devcluster.NewDefaultSettings(), t.TempDir()
	settings.BasePort = devtest.ReservePorts(t, settings.CountPorts())
	require.NoError(t, os.Mkdir(filepath.Join(directory, "data"), 0o755))
	_, err := devcluster.Create(directory, settings, devcluster.Options{})
	require.ErrorContains(t, err, `already contains "data"`)
	_, err = devcluster.Open(directory, devcluster.Options{})
	require.ErrorIs(t, err, devcluster.ErrNoCluster)
}

func TestCopiedDirectoryDoesNotControlTheOriginal(t *testing.T) {
	cluster, directory := devtest.Start(t, newFakeOptions()), t.TempDir()
	require.NoError(t, os.CopyFS(directory, os.DirFS(cluster.GetDirectory())))
	copied, err := devcluster.Open(directory, devcluster.Options{})
	require.NoError(t, err)
	require.NoError(t, copied.Down())
	require.Equal(t, "rrrrrr r", getStates(t, cluster.Cluster))
}

func TestProcessesEndWithTheirParent(t *testing.T) {
	cluster := devtest.Create(t, newFakeOptions())
	output, err := exec.Command(os.Args[0], "parent", cluster.GetDirectory()).CombinedOutput()
	require.NoError(t, err, "%s", output)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	require.NoError(t, cluster.WaitUntilDown(ctx))
	require.Equal(t, "ssssss s", getStates(t, cluster.Cluster))
}

func TestReservedPortsDoNotOverlap(t *testing.T) {
	const portCount = 120
	first, second := devtest.ReservePorts(t, portCount), devtest.ReservePorts(t, portCount)
	require.GreaterOrEqual(t, max(first-second, second-first), portCount)
	_, _, err := devcluster.ReservePorts(1 << 16)
	require.ErrorContains(t, err, "found no 65536 consecutive free ports")
}
