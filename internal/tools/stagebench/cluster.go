package stagebench

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const pollInterval = 50 * time.Millisecond

// nodeHandle is the benchmark's end of one node's process.
type nodeHandle struct {
	id       txn.NodeID
	name     string
	listener *net.TCPListener
	command  *exec.Cmd
	input    io.WriteCloser
	output   *json.Decoder
	status   nodeStatus
}

// cluster is the running nodes of one benchmark.
type cluster struct {
	options  *Options
	topology *placement.Topology
	// directory is removed at the end.
	directory, inputDirectory string
	nodes                     []*nodeHandle
	settings                  nodeSettings
}

// newCluster opens a listener on loopback for each of nodeIDs. The caller must call close, also after an error.
func newCluster(options *Options, topology *placement.Topology, nodeIDs []txn.NodeID) (c *cluster, err error) {
	c = &cluster{options: options, topology: topology, inputDirectory: options.InputDirectory}
	if c.directory, err = os.MkdirTemp(options.DataDirectory, "domicile-bench-"); err != nil {
		return c, err
	}
	if c.inputDirectory == "" {
		c.inputDirectory = filepath.Join(c.directory, "input")
	}
	for _, id := range nodeIDs {
		listener, err := openLoopbackListener()
		if err != nil {
			return c, err
		}
		c.nodes = append(c.nodes, &nodeHandle{id: id, name: formatNodeName(topology, id), listener: listener})
	}
	if options.ProfileDirectory == "" {
		return c, nil
	}
	return c, os.MkdirAll(options.ProfileDirectory, 0o700)
}

func openLoopbackListener() (*net.TCPListener, error) {
	return net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)})
}

// startNodes lets adjust change the configuration of each node.
func (c *cluster) startNodes(ctx context.Context, adjust func(*nodeConfig)) error {
	for _, n := range c.nodes {
		config := nodeConfig{Self: n.id, Addresses: make([]string, c.topology.GetNodeCount()), InputDirectory: c.inputDirectory,
			DataDirectory: filepath.Join(c.directory, n.name), MemoryBytes: c.options.MemoryMiB << 20, nodeSettings: c.settings}
		for index := range config.Addresses {
			config.Locations = append(config.Locations, c.topology.GetLocation(txn.NodeID(index+1)))
		}
		for _, peer := range c.nodes {
			config.Addresses[peer.id-1] = peer.listener.Addr().String()
		}
		if c.options.ProfileDirectory != "" {
			config.ProfilePath = filepath.Join(c.options.ProfileDirectory, n.name+".pprof")
		}
		adjust(&config)
		if err := n.start(ctx, c.options.NodeCommand, &config); err != nil {
			return fmt.Errorf("start node %s: %w", n.name, err)
		}
	}
	return nil
}

func (n *nodeHandle) start(ctx context.Context, arguments []string, config *nodeConfig) error {
	listener, err := n.listener.File()
	if err != nil {
		return err
	}
	defer func() { _ = listener.Close() }()
	// A node ends with its input, so no signal is needed.
	command := exec.CommandContext(context.WithoutCancel(ctx), arguments[0], arguments[1:]...)
	command.Stderr, command.ExtraFiles = os.Stderr, []*os.File{listener}
	input, inputError := command.StdinPipe()
	output, outputError := command.StdoutPipe()
	if err := errors.Join(inputError, outputError, os.MkdirAll(config.DataDirectory, 0o700)); err != nil {
		return err
	}
	if err := command.Start(); err != nil {
		return err
	}
	n.command, n.input, n.output = command, input, json.NewDecoder(output)
	return json.NewEncoder(input).Encode(config)
}

// pollNodes sends c.settings to all nodes, and returns their statuses in the order of c.nodes.
func (c *cluster) pollNodes() (statuses []nodeStatus, err error) {
	err = runInParallel(c.nodes, func(n *nodeHandle) error {
		n.status = nodeStatus{}
		if err := errors.Join(json.NewEncoder(n.input).Encode(c.settings), n.output.Decode(&n.status)); err != nil {
			return fmt.Errorf("node %s has stopped: %w", n.name, err)
		}
		return nil
	})
	for _, n := range c.nodes {
		statuses = append(statuses, n.status)
	}
	return statuses, err
}

// pollUntil returns the window from now until the statuses satisfy isDone.
func (c *cluster) pollUntil(ctx context.Context, isDone func([]nodeStatus) bool) (w window, err error) {
	ctx, cancel := context.WithTimeoutCause(ctx, phaseTimeout, fmt.Errorf("the nodes did not finish within %v", phaseTimeout))
	defer cancel()
	w.first, err = c.pollUsage()
	for w.last = w.first; err == nil && !isDone(w.last); w.last, err = c.pollNodes() {
		if !clock.SleepUnlessDone(ctx, pollInterval) {
			return w, context.Cause(ctx)
		}
	}
	if err == nil {
		w.last, err = c.pollUsage()
	}
	return w, err
}

func (c *cluster) pollUsage() ([]nodeStatus, error) {
	c.settings.ReportsUsage = true
	defer func() { c.settings.ReportsUsage = false }()
	return c.pollNodes()
}

func (c *cluster) close() (err error) {
	for _, n := range c.nodes {
		err = errors.Join(err, n.listener.Close())
	}
	return errors.Join(err, c.stopNodes(), os.RemoveAll(c.directory))
}

// stopNodes keeps their files and listeners.
func (c *cluster) stopNodes() (err error) {
	for _, n := range c.nodes {
		if n.command != nil {
			err = errors.Join(err, n.input.Close())
		}
	}
	for _, n := range c.nodes {
		if n.command != nil {
			err, n.command = errors.Join(err, n.command.Wait()), nil
		}
	}
	return err
}
