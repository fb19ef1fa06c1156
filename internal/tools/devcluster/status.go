package devcluster

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strings"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/server/membership"
)

const (
	readyPollInterval = 100 * time.Millisecond
	probeTimeout      = 2 * time.Second
	maxProbeBodyBytes = 200
)

// Status is the state of a cluster's processes and links.
type Status struct {
	Nodes []NodeStatus
	Proxy State
	// Faults describes the active cuts and delays, oldest first.
	Faults []string
}

// NodeStatus is the state of one node.
type NodeStatus struct {
	Node
	State State
	// IsReady reports whether /readyz returned 200. If not, Reason says why.
	IsReady bool
	Reason  string
	// IsSpare is set for a running node without a virtual node, which serves no client.
	IsSpare bool
}

// GetStatus inspects every process, and probes the running ones.
func (c *Cluster) GetStatus(ctx context.Context) (*Status, error) {
	var processes processTable
	if err := c.updateProcesses(func(current processTable) error { processes = current; return nil }); err != nil {
		return nil, err
	}
	nodes := c.buildManifest(processes).Nodes
	status := &Status{Nodes: make([]NodeStatus, len(nodes)), Proxy: processes[proxyName].getState()}
	client, err := c.NewHTTPClient()
	if err != nil {
		return nil, err
	}
	var probes sync.WaitGroup
	for i, node := range nodes {
		probes.Go(func() { status.Nodes[i] = probeNode(ctx, client, node, processes[node.Name].getState(), "/readyz") })
	}
	probes.Wait()
	if status.Proxy == StateRunning {
		faults, err := c.listFaults(ctx)
		if errors.Is(err, errProxyStopped) {
			status.Proxy = StateStopped
		} else if err != nil {
			return nil, err
		}
		for _, fault := range faults {
			status.Faults = append(status.Faults, fault.Description)
		}
	}
	return status, nil
}

func probeNode(ctx context.Context, client *http.Client, node Node, state State, path string) NodeStatus {
	status := NodeStatus{Node: node, State: state, Reason: string(state)}
	if state != StateRunning {
		return status
	}
	ctx, cancel := context.WithTimeout(ctx, probeTimeout)
	defer cancel()
	status.Reason = path + " does not respond"
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, node.HTTPURL+path, nil)
	if err != nil {
		return status
	}
	response, err := client.Do(request)
	if err != nil {
		return status
	}
	defer func() { _ = response.Body.Close() }()
	body, _ := io.ReadAll(io.LimitReader(response.Body, maxProbeBodyBytes))
	status.IsReady, status.Reason = response.StatusCode == http.StatusOK, ""
	if status.IsSpare = strings.HasPrefix(string(body), membership.ErrSpare.Error()); !status.IsReady {
		status.Reason = fmt.Sprintf("%s returned %d: %s", path, response.StatusCode, strings.Join(strings.Fields(string(body)), " "))
	}
	return status
}

// WaitUntilReady returns once /readyz is 200 on every node but the spares. It fails at once, with the end of the log,
// if a process is not running. If ctx ends first, the error lists the nodes that were not ready.
func (c *Cluster) WaitUntilReady(ctx context.Context) error {
	var obstacles []string
	for {
		status, err := c.GetStatus(ctx)
		switch {
		case ctx.Err() != nil:
			// The last probes were interrupted, so the previous round has the real reasons.
			return fmt.Errorf("the cluster is not ready: %w%s", context.Cause(ctx), strings.Join(obstacles, ""))
		case err != nil:
			return err
		case status.Proxy == StateStopped:
			return c.newExitError(proxyName)
		}
		obstacles = nil
		for _, node := range status.Nodes {
			if node.State == StateStopped {
				return c.newExitError(node.Name)
			}
			if !node.IsReady && !node.IsSpare {
				obstacles = append(obstacles, fmt.Sprintf("\n  %s: %s", node.Name, node.Reason))
			}
		}
		if len(obstacles) == 0 {
			return nil
		}
		for _, fault := range status.Faults {
			obstacles = append(obstacles, "\n  active fault: "+fault)
		}
		clock.SleepUnlessDone(ctx, readyPollInterval)
	}
}

// WaitUntilDown returns once no process of the cluster is running, or when ctx ends.
func (c *Cluster) WaitUntilDown(ctx context.Context) error {
	for ctx.Err() == nil {
		if processes, err := c.readProcesses(); err != nil || len(processes) == 0 {
			return err
		}
		clock.SleepUnlessDone(ctx, manifestRefreshInterval)
	}
	return nil
}

func (c *Cluster) newExitError(name string) error {
	path := c.getLogPath(name)
	return fmt.Errorf("%s exited; from %s:\n%s", name, path, ReadLogTail(path))
}
