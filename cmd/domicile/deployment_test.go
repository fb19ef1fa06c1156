package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/membership"
	"github.com/domicile-db/domicile/internal/tools/devcluster/devtest"
)

// This follows docs/deployment.md with the sample configuration and the unit's command. It replaces only the
// addresses, by loopback ones, and the directories.
func TestSampleDeployment(t *testing.T) {
	cluster, err := config.Load("../../deploy/config.json")
	require.NoError(t, err)
	unit, err := os.ReadFile("../../deploy/domicile@.service")
	require.NoError(t, err)
	getUnitSetting := func(key string) string {
		match := regexp.MustCompile(`(?m)^` + key + `=(.*)$`).FindSubmatch(unit)
		require.NotNil(t, match, key)
		return string(match[1])
	}
	executable, directory := devtest.BuildExecutable(t), t.TempDir()
	run := func(arguments ...string) (string, error) {
		output, err := exec.Command(executable, arguments...).CombinedOutput()
		return string(output), err
	}
	requireRun := func(arguments ...string) string {
		output, err := run(arguments...)
		require.NoError(t, err, output)
		return output
	}

	secrets, configPath := filepath.Join(directory, "secrets"), filepath.Join(directory, "config.json")
	requireRun("cert", "init", "--dir", secrets)
	require.NotEmpty(t, cluster.SecurityDirectory)
	cluster.SecurityDirectory = secrets
	port := devtest.ReservePorts(t, 3*len(cluster.Nodes))
	for i := range cluster.Nodes {
		node := &cluster.Nodes[i]
		require.Equal(t, "/var/lib/"+getUnitSetting("StateDirectory"), node.DataDirectory, "the unit may write only there")
		node.DataDirectory = filepath.Join(directory, node.Name)
		for _, address := range []*string{&node.PeerAddress, &node.SQLAddress, &node.HTTPAddress} {
			*address = net.JoinHostPort("127.0.0.1", fmt.Sprint(port))
			port++
		}
		t.Cleanup(func() { require.NoError(t, membership.RemoveMarks(*node)) })
		requireRun("cert", "node", "--dir", secrets, "--name", node.Name, "--region", node.Region)
		requireRun("cert", "server", "--dir", secrets, "--name", node.Name, "--host", "127.0.0.1")
	}
	data, err := json.Marshal(cluster)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(configPath, data, 0o644))
	output, err := run("status", "--config", configPath)
	require.EqualError(t, err, "exit status 1")
	require.Contains(t, output, "no node answered, of 9")

	var first *exec.Cmd
	for _, node := range cluster.Nodes {
		replacer := strings.NewReplacer("/usr/local/bin/domicile", executable, "/etc/domicile/config.json", configPath, "%i", node.Name)
		words := strings.Fields(getUnitSetting("ExecStart"))
		for i := range words {
			words[i] = replacer.Replace(words[i])
		}
		process := exec.CommandContext(t.Context(), words[0], words[1:]...)
		process.Env, process.Stderr = append(os.Environ(), getUnitSetting("Environment")), t.Output()
		require.NoError(t, process.Start())
		t.Cleanup(func() { _ = process.Wait() })
		first = cmp.Or(first, process)
	}
	require.Contains(t, requireRun("status", "--config", configPath, "--wait", "2m"), "The cluster is healthy")

	require.NoError(t, first.Process.Signal(syscall.SIGTERM))
	require.NoError(t, first.Wait(), "systemd takes any other exit status for a failure")
	output, err = run("status", "--config", configPath)
	require.EqualError(t, err, "exit status 1")
	require.Regexp(t, `eu-a-1 +eu +eu-a +unreachable`, output)
	require.Regexp(t, `^domicile \S+ linux-`, requireRun("version"))
}
