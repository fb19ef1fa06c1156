package devcluster

import (
	"context"
	"errors"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strconv"
	"syscall"
	"time"

	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/storage/slowdisk"
)

const (
	// shutdownTimeout is the time between SIGTERM and SIGKILL.
	shutdownTimeout = 15 * time.Second
	signalTimeout   = 30 * time.Second
)

// Up launches the processes that are not running, and waits until every node is ready. If a process
// exits or ctx ends first, Up stops the processes that it launched and returns the reason.
func (c *Cluster) Up(ctx context.Context) error {
	launched, err := c.launchNodes(c.listNodes())
	if err == nil {
		err = c.WaitUntilReady(ctx)
	}
	if err != nil {
		return errors.Join(err, c.updateProcesses(func(processTable) error { return stopProcesses(launched) }))
	}
	return nil
}

// Down stops all processes, paused ones included, and keeps the data. Nothing remains outside the cluster's directory.
func (c *Cluster) Down() error {
	return c.updateProcesses(func(processes processTable) error {
		return errors.Join(stopProcesses(processes), removeMarks(c.loadConfig().Nodes))
	})
}

// Start launches the stopped nodes of selector (see Manifest.SelectNodes), and the proxy if it is not
// running. It does not wait for them. Like Kill, Pause, Resume and Wipe, it returns the names of the
// nodes that it acted on.
func (c *Cluster) Start(selector string) ([]string, error) {
	nodes, err := c.selectNodes(selector)
	if err != nil {
		return nil, err
	}
	launched, err := c.launchNodes(nodes)
	names, _ := launched.selectNodes(nodes)
	return names, err
}

// Kill sends SIGKILL to the nodes of selector, and returns once they have exited.
func (c *Cluster) Kill(selector string) ([]string, error) {
	return c.signalNodes(selector, syscall.SIGKILL, StateStopped)
}

// Pause sends SIGSTOP to the nodes of selector, and returns once they are paused.
func (c *Cluster) Pause(selector string) ([]string, error) {
	return c.signalNodes(selector, syscall.SIGSTOP, StatePaused)
}

// Resume sends SIGCONT to the nodes of selector.
func (c *Cluster) Resume(selector string) ([]string, error) {
	return c.signalNodes(selector, syscall.SIGCONT, StateRunning)
}

// Wipe kills the nodes of selector and deletes their data directories. It keeps their log files.
func (c *Cluster) Wipe(selector string) ([]string, error) {
	nodes, err := c.selectNodes(selector)
	if err != nil {
		return nil, err
	}
	var names []string
	err = c.updateProcesses(func(processes processTable) error {
		_, selected := processes.selectNodes(nodes)
		if err := signalAndWait(selected, syscall.SIGKILL, StateStopped, signalTimeout); err != nil {
			return err
		}
		for _, node := range nodes {
			if err := os.RemoveAll(node.DataDirectory); err != nil {
				return err
			}
			names = append(names, node.Name)
		}
		return nil
	})
	return names, err
}

func (c *Cluster) signalNodes(selector string, signal syscall.Signal, expected State) ([]string, error) {
	return c.signalNodesWithTimeout(selector, signal, expected, signalTimeout)
}

func (c *Cluster) signalNodesWithTimeout(selector string, signal syscall.Signal, expected State, timeout time.Duration) ([]string, error) {
	nodes, err := c.selectNodes(selector)
	if err != nil {
		return nil, err
	}
	var names []string
	err = c.updateProcesses(func(processes processTable) error {
		var selected []process
		names, selected = processes.selectNodes(nodes)
		return signalAndWait(selected, signal, expected, timeout)
	})
	return names, err
}

func (c *Cluster) selectNodes(selector string) ([]config.Node, error) {
	ids, err := c.selectNodeIDs(selector)
	var nodes []config.Node
	listed := c.loadConfig().Nodes
	for _, id := range ids {
		nodes = append(nodes, listed[id-1])
	}
	return nodes, err
}

// selectNodes returns the names and processes of those nodes that are in t.
func (t processTable) selectNodes(nodes []config.Node) (names []string, processes []process) {
	for _, node := range nodes {
		if p, found := t[node.Name]; found {
			names, processes = append(names, node.Name), append(processes, p)
		}
	}
	return names, processes
}

// stopProcesses stops the nodes and then the proxy, which the nodes may use while they shut down.
func stopProcesses(processes processTable) error {
	var nodes []process
	for name, p := range processes {
		if name != proxyName {
			nodes = append(nodes, p)
		}
	}
	return errors.Join(terminateProcesses(nodes), terminateProcesses([]process{processes[proxyName]}))
}

func terminateProcesses(processes []process) error {
	// A paused process handles SIGTERM only after SIGCONT.
	if signalAndWait(processes, syscall.SIGCONT, StateRunning, signalTimeout) == nil &&
		signalAndWait(processes, syscall.SIGTERM, StateStopped, shutdownTimeout) == nil {
		return nil
	}
	return signalAndWait(processes, syscall.SIGKILL, StateStopped, signalTimeout)
}

// launchSpec describes a process to launch.
type launchSpec struct {
	name        string
	arguments   []string
	environment []string
	addresses   []string // that it listens on
}

// launchNodes launches the proxy and the given nodes, where they are not running. It returns the
// processes that it launched, also with an error.
func (c *Cluster) launchNodes(nodes []config.Node) (processTable, error) {
	launched := processTable{}
	return launched, c.updateProcesses(func(processes processTable) error {
		specs := slices.DeleteFunc(c.buildLaunchSpecs(nodes), func(spec launchSpec) bool { return processes[spec.name].PID != 0 })
		for _, spec := range specs {
			if err := checkAddresses(spec.addresses...); err != nil {
				return fmt.Errorf("cannot start %s: %w", spec.name, err)
			}
		}
		if err := os.MkdirAll(filepath.Join(c.directory, logDirectoryName), 0o755); err != nil {
			return err
		}
		if err := writeClusterFile(c.directory, configFileName, c.loadConfig()); err != nil {
			return err
		}
		for _, node := range nodes {
			if err := os.MkdirAll(node.DataDirectory, 0o700); err != nil {
				return err
			}
		}
		for _, spec := range specs {
			command := exec.Command(c.options.Executable, spec.arguments...)
			// The last entry for a key wins, so the caller's environment overrides the spec's.
			command.Env = slices.Concat(spec.environment, os.Environ(), c.options.Environment)
			p, err := launchProcess(command, c.getLogPath(spec.name), c.options.KillOnParentExit, spec.name != proxyName)
			if err != nil {
				return fmt.Errorf("start %s: %w", spec.name, err)
			}
			launched[spec.name], processes[spec.name] = p, p
			// Saving after each launch lets Down find the processes if this one is killed.
			if err := c.saveProcesses(processes); err != nil {
				return err
			}
		}
		return nil
	})
}

func (c *Cluster) buildLaunchSpecs(nodes []config.Node) []launchSpec {
	proxy := launchSpec{
		name: proxyName, arguments: []string{"dev", "proxy", "--dir", c.directory},
		addresses: []string{c.settings.getControlAddress()},
		// Its live heap is usually a few MiB, which it would collect many times a second.
		environment: []string{"GOGC=1000", "GOMEMLIMIT=2GiB"},
	}
	for _, node := range c.loadConfig().Nodes {
		proxy.addresses = append(proxy.addresses, node.PeerAddress)
	}
	specs := []launchSpec{proxy}
	maxProcs := chooseMaxProcs(runtime.GOMAXPROCS(0), len(c.listNodes()))
	for _, node := range nodes {
		specs = append(specs, launchSpec{
			name:        node.Name,
			arguments:   []string{"node", "--config", filepath.Join(c.directory, configFileName), "--name", node.Name},
			environment: []string{"GOMAXPROCS=" + strconv.Itoa(maxProcs), slowdisk.PathVariable + "=" + filepath.Join(c.directory, syncDelaysFileName)},
			addresses:   []string{node.SQLAddress, node.HTTPAddress, node.PeerListenAddress},
		})
	}
	return specs
}

// chooseMaxProcs gives each node twice its share of the cores, since load is uneven, and at least 3,
// since two log syncs can each hold one while they block.
// By default every node would run a scheduler thread and a garbage collection worker on every core.
func chooseMaxProcs(coreCount, nodeCount int) int {
	return max(2*coreCount/nodeCount, 3)
}
