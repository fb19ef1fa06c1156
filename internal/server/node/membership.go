package node

import (
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// This file implements membership.Host.

var errStarting = errors.New("it is starting")

// BuildReport describes the process to another one.
func (h *host) BuildReport() membership.Report {
	report := membership.Report{Name: h.own.Name, Build: h.describeBuild(), AppliedVersion: h.appliedVersion.Load()}
	for _, n := range h.listNodes() {
		running := membership.VirtualNodeReport{Assignment: n.assignment}
		if err := n.checkComplete(); err != nil {
			running.Problem = err.Error()
		}
		running.BucketReport = n.buildBucketReport()
		report.Running = append(report.Running, running)
	}
	return report
}

// checkComplete returns why n cannot stand in for its replicas in the other zones, or nil.
func (n *node) checkComplete() error {
	if !n.isAssembled.Load() {
		return errStarting
	}
	if err := n.checkServing(); err != nil {
		return err
	}
	return n.checkReplicasActive(true)
}

// checkReady returns why the process is not ready in all of its virtual nodes, or nil.
func (h *host) checkReady() error {
	for _, n := range h.listNodes() {
		err := errStarting
		if n.isAssembled.Load() {
			err = n.checkReady()
		}
		if err != nil && !n.isPrimary {
			return fmt.Errorf("virtual node %d: %w", n.self, err)
		} else if err != nil {
			return err
		}
	}
	return h.checkInitialVersion()
}

// Suspend makes reconcile stop the virtual nodes that are about to move, and start them again after duration.
func (h *host) Suspend(assignments []membership.Assignment, duration time.Duration) {
	own := h.coordinator.GetPlacement().ListAssignments(h.coordinator.Self.ID)
	h.mutex.Lock()
	defer h.mutex.Unlock()
	for _, a := range assignments {
		if slices.Contains(own, a) {
			h.suspendedUntil[a] = time.Now().Add(duration)
		}
	}
	select {
	case h.wakeup <- struct{}{}:
	default:
	}
}

// findPrimary returns the virtual node that serves clients, or nil.
func (h *host) findPrimary() *node {
	if nodes := h.listNodes(); len(nodes) > 0 && nodes[0].isAssembled.Load() && !nodes[0].isDraining.Load() {
		return nodes[0]
	}
	return nil
}

func (h *host) getGateway() (*gateway.Gateway, error) {
	if n := h.findPrimary(); n != nil {
		return n.gateway, nil
	}
	return nil, membership.ErrSpare
}

// IsKeyless is purge.Tracker.IsKeyless.
func (h *host) IsKeyless(virtualNode txn.NodeID) bool {
	g, err := h.getGateway()
	return err == nil && g.Purge.IsKeyless(g.ReadClock(), virtualNode)
}

// ReadPlacement is gateway.Gateway.ReadPlacement.
func (h *host) ReadPlacement() ([]byte, error) {
	g, err := h.getGateway()
	if err != nil {
		return nil, err
	}
	return g.ReadPlacement()
}

// SwapPlacement is gateway.Gateway.SwapPlacement.
func (h *host) SwapPlacement(expectedVersion uint32, next []byte) ([]byte, error) {
	g, err := h.getGateway()
	if err != nil {
		return nil, err
	}
	return g.SwapPlacement(expectedVersion, next)
}

// isSuperseded reports whether n has moved or is on an abandoned disk, so that no other node listens to it.
func (n *node) isSuperseded() bool {
	return n.host.directory.GetRoutes().GetRoute(n.self).Incarnation != n.assignment.Incarnation || n.host.clusterID.IsAbandoned()
}

// formatNodeName returns the name of the host of a virtual node, with the ID unless it is the primary.
func (h *host) formatNodeName(id txn.NodeID) string {
	member := h.directory.GetHost(id)
	if hosted := h.directory.GetPlacement(h.topology.GetLocation(id).Region).ListAssignments(member.ID); len(hosted) > 0 && hosted[0].VirtualNode != id {
		return fmt.Sprintf("%s/%d", member.Name, id)
	}
	return member.Name
}
