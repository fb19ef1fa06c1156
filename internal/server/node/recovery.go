package node

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/log/logserver"
	"github.com/domicile-db/domicile/internal/server/keycustody"
	"github.com/domicile-db/domicile/internal/server/recovery"
)

// This file implements membership.RecoveryHost.

func (n *node) getRecoveryNode() recovery.VirtualNode {
	return recovery.VirtualNode{ID: n.self, Topology: n.topology, GetHostName: func(id txn.NodeID) string { return n.host.directory.GetHost(id).Name }}
}

// BuildRecoveryReport describes the log replicas and the checkpoints of all virtual nodes.
func (h *host) BuildRecoveryReport() (recovery.Report, error) {
	report := recovery.Report{ProtocolVersion: recovery.ProtocolVersion, Node: h.own.Name, Region: h.own.Region, ClusterID: h.clusterID.FormatID()}
	current, nodes := h.coordinator.GetPlacement(), h.listNodes()
	assigned := current.ListAssignments(h.coordinator.Self.ID)
	report.PlacementVersion, report.IsStarting = current.Version, len(nodes) != len(assigned)
	for _, n := range nodes {
		if !n.isAssembled.Load() || !slices.Contains(assigned, n.assignment) {
			report.IsStarting = true
			continue
		}
		if err := n.logs.Update(func(logs *logserver.Server) error { return n.getRecoveryNode().AddReplicaReports(&report, logs) }); err != nil {
			return report, err
		}
		executorReport := n.buildExecutorReport()
		var err error
		if executorReport.SchemaChanges, err = n.getRecoveryNode().ListSchemaChanges(n.executor.Handle); err != nil {
			return report, err
		}
		report.Executors = append(report.Executors, executorReport)
	}
	for _, a := range current.Assignments {
		report.Hosts = append(report.Hosts, current.FindMember(a.Host).Name)
	}
	if err := h.checkReady(); err != nil {
		report.UnreadyReason = err.Error()
	}
	return report, nil
}

func (n *node) buildExecutorReport() (report recovery.ExecutorReport) {
	// These precede the executor's state, so that the end of a rebuild or of a value loss shows only together with its result.
	isRebuilding, canAcceptValueLoss := n.executor.IsRebuilding(), n.store.CanAcceptValueLoss() || n.executor.IsAcceptingValueLoss()
	n.executor.Update(func(x *executor.Executor, _ txn.Time) { report = n.getRecoveryNode().BuildExecutorReport(x) })
	hasValues, err := n.store.HasValueFiles()
	report.Directory, report.HasValues, report.HasAcceptedValueLoss = n.directory, hasValues || err != nil, n.store.HasAcceptedValueLoss()
	report.IsRebuilding, report.CanAcceptValueLoss, report.HasIntactCheckpoint = isRebuilding, canAcceptValueLoss, !n.store.IsCorrupt()
	if n.cipher != nil {
		report.KeyID = n.cipher.GetKeyID()
	}
	return report
}

// visitVirtualNode calls visit with the virtual node id.
func (h *host) visitVirtualNode(id txn.NodeID, visit func(*node) error) error {
	for _, n := range h.listNodes() {
		if n.self == id && n.isAssembled.Load() {
			return visit(n)
		}
	}
	return fmt.Errorf("node %s does not run virtual node %d", h.own.Name, id)
}

// visitVirtualNodes calls visit with every virtual node.
func (h *host) visitVirtualNodes(visit func(*node) error) (err error) {
	for _, n := range h.listNodes() {
		err = errors.Join(err, h.visitVirtualNode(n.self, visit))
	}
	return err
}

// ReadHeaders passes request to its virtual node.
func (h *host) ReadHeaders(request recovery.HeaderRequest) (page recovery.HeaderPage, err error) {
	err = h.visitVirtualNode(request.VirtualNode, func(n *node) error {
		return n.logs.Update(func(logs *logserver.Server) (err error) {
			page, err = request.ReadPage(logs)
			return err
		})
	})
	return page, err
}

// ApplyRecoveryAction passes action to the virtual nodes that it concerns.
func (h *host) ApplyRecoveryAction(action recovery.Action) error {
	switch {
	case action.AdoptsClusterID:
		return h.clusterID.AdoptSoleID()
	case action.Extension != nil:
		return h.visitVirtualNode(action.Extension.VirtualNode, func(n *node) error { return n.logs.Update(action.Extension.ApplyTo) })
	case action.ValueLossNode != 0:
		return h.visitVirtualNode(action.ValueLossNode, (*node).acceptValueLoss)
	case action.LossNotice != nil:
		return h.visitVirtualNodes(func(n *node) error { return n.prepareForLoss(action.LossNotice) })
	case action.Resumption != nil:
		return h.visitVirtualNodes(func(n *node) error { return n.resumeLogs(action.Resumption) })
	case action.Rebuild != nil:
		return h.visitVirtualNode(action.Rebuild.VirtualNode, func(n *node) error { return n.startRebuild(action.Rebuild) })
	default:
		return errors.New("the action is empty")
	}
}

func (n *node) acceptValueLoss() error {
	if !n.store.HasAcceptedValueLoss() {
		n.executor.AcceptValueLoss()
	}
	return nil
}

// prepareForLoss runs on every virtual node of the cluster before any log resumes. After an error none does.
func (n *node) prepareForLoss(notice *recovery.LossNotice) error {
	if n.keys != nil {
		retention := keycustody.Recovery{KeyIDs: notice.KeyIDs}
		for region := range n.topology.GetRegions().All() {
			if slices.Contains(notice.Regions, n.topology.GetHomeName(region)) {
				retention.Regions = retention.Regions.With(region)
			}
		}
		n.keys.RetainKeys(retention)
	}
	if slices.Contains(notice.Regions, n.own.Region) {
		n.executor.Update(func(x *executor.Executor, _ txn.Time) { x.DiscardPeerState() })
		n.backups.NoteRecovery()
		return n.noteLostDraws()
	}
	return nil
}

func (n *node) resumeLogs(resumption *recovery.Resumption) error {
	return n.logs.Update(func(logs *logserver.Server) error {
		resumption.ApplyTo(n.getRecoveryNode(), logs)
		return nil
	})
}

func (n *node) startRebuild(rebuild *recovery.Rebuild) error {
	request := executor.RebuildRequest{Source: rebuild.Source}
	for _, log := range rebuild.Logs {
		request.Logs = append(request.Logs, executor.LogSuffix(log))
	}
	return n.executor.StartRebuild(request)
}
