package main

import (
	"bufio"
	"os"
	"os/exec"
	"path/filepath"
	"strconv"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/tools/devcluster"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// executeCommandLine runs the binary, with "$D" in line replaced by directory.
func executeCommandLine(t *testing.T, directory, line string) (string, error) {
	arguments := strings.Fields(line)
	for i := range arguments {
		arguments[i] = strings.ReplaceAll(arguments[i], "$D", directory)
	}
	output, err := exec.Command(devtest.BuildExecutable(t), arguments...).CombinedOutput()
	return string(output), err
}

// createUpArguments returns a new directory, and a 'dev up' command line for one region in it.
func createUpArguments(t *testing.T) (directory, line string) {
	directory = t.TempDir()
	basePort := devtest.ReservePorts(t, devcluster.Settings{Regions: []string{"eu"}, NodesPerZone: 1}.CountPorts())
	t.Cleanup(func() {
		if cluster, err := devcluster.Open(directory, devcluster.Options{}); err == nil {
			require.NoError(t, cluster.Down())
		}
	})
	return directory, "dev up --regions eu --rtt none --timeout 2m --base-port " + strconv.Itoa(basePort)
}

func TestInvalidCommandLinesExitWithStatus1(t *testing.T) {
	directory := devtest.Create(t, devtest.Options{}).GetDirectory()
	for line, expected := range map[string]string{
		"dev stat --dir $D":                           `unknown command "stat"`,
		"dev status":                                  "--dir is required",
		"dev status --dir $D/missing":                 "no cluster in",
		"dev up --dir $D/new --regions eu,ch":         `no round trips for region "ch"`,
		"dev up --dir $D/new --nodes 2":               "unknown flag: --nodes",
		"dev up --dir $D --regions eu,us":             "--regions is [eu,us], but the cluster in " + directory + " was created with [eu,us,br]",
		"dev up --dir $D --capture":                   "--capture is true",
		"dev up --dir $D --timeout 0s":                "--timeout is 0s",
		"dev kill --dir $D":                           "usage: domicile dev kill --dir D A",
		"dev kill --dir $D jp":                        `no region, zone or node is named "jp"`,
		"dev cut --dir $D eu us br":                   `unexpected argument "br"`,
		"dev cut --dir $D eu":                         "the link proxy is not running",
		"dev delay --dir $D eu 100":                   `invalid DURATION "100"`,
		"dev slow --dir $D eu 100":                    "PERCENT is 100, expected above 0 and at most 95",
		"dev lossy --dir $D eu NaN":                   `invalid PERCENT "NaN"`,
		"dev slow-disk --dir $D eu 1m":                "DURATION is 1m0s, expected above 0 and at most 10s",
		"node --name eu-a-1":                          "--config and --name are required",
		"node --config $D/cluster.json --name eu-a-1": `unknown key "sql_url"`,
		"node --config $D/no-such-file --name eu-a-1": "no such file",
	} {
		output, err := executeCommandLine(t, directory, line)
		require.EqualError(t, err, "exit status 1", line)
		require.Contains(t, output, expected, line)
	}
	require.NoDirExists(t, filepath.Join(directory, "new"))
}

func TestDevVerbsControlADetachedCluster(t *testing.T) {
	directory, upLine := createUpArguments(t)
	for _, step := range []struct{ line, expectedPattern string }{
		{upLine + " --detach", `eu-c-1 +ready +\d+ +postgres://`},
		{"dev cut eu-a eu-b", "^$"},
		{"dev delay eu-c-1 5ms", "^$"},
		{"dev lossy eu-c 0.5%", "^$"},
		{"dev slow-disk eu-c 20ms", "^$"},
		{"dev slow eu-b", "^$"},
		{"dev status", `fault: lose 0.5% of the packets of eu-c\n.*delay the syncs of eu-c by 20ms\n.*stop eu-b for 80ms of every 100ms\n`},
		{"dev pause eu-b", "^paused eu-b-1\n$"},
		{"dev kill eu-a-1", "^killed eu-a-1\n$"},
		{"dev kill eu-a-1", "^no node of eu-a-1 to kill\n$"},
		{"dev status", `(?s)eu-a-1 +stopped +- .*eu-b-1 +paused .*fault: cut eu-a from eu-b\n.*fault: delay eu-c-1 by 5ms\n`},
		{"dev heal", "^$"},
		{"dev resume eu-b", "^resumed eu-b-1\n$"},
		{"dev start eu", "^started eu-a-1\n$"},
		{upLine + " --detach", "link proxy: running\n$"},
		{"dev down", "^$"},
		{"dev status", "(?s)eu-c-1 +stopped .*link proxy: stopped"},
		{"dev up --detach", "eu-a-1 +ready"},
		{"dev wipe eu-c", "^wiped eu-c-1\n$"},
	} {
		output, err := executeCommandLine(t, directory, step.line+" --dir $D")
		require.NoError(t, err, "%s: %s", step.line, output)
		require.Regexp(t, step.expectedPattern, output, step.line)
	}
}

func TestForegroundUpStopsTheClusterOnSignal(t *testing.T) {
	directory, upLine := createUpArguments(t)
	command := exec.CommandContext(t.Context(), devtest.BuildExecutable(t), append(strings.Fields(upLine), "--dir", directory)...)
	command.Stderr = os.Stderr
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	for lines := bufio.NewScanner(output); !strings.Contains(lines.Text(), "Ctrl-C"); {
		require.True(t, lines.Scan(), "dev up exited before the cluster was ready")
	}
	manifest, err := devcluster.ReadManifest(directory)
	require.NoError(t, err)

	require.NoError(t, command.Process.Signal(syscall.SIGTERM))
	require.NoError(t, command.Wait())
	for _, node := range manifest.Nodes {
		require.Positive(t, node.PID)
	}
	status, err := executeCommandLine(t, directory, "dev status --dir $D")
	require.NoError(t, err)
	require.Equal(t, len(manifest.Nodes)+1, strings.Count(status, "stopped"), status)
}
