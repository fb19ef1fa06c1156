package sim

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/server/config"
	"github.com/domicile-db/domicile/internal/server/recovery"
)

// The defects of a recovery.
const (
	// OmitMirrorEnd lets a resumed mirror answer a freeze before it has its lost batches again.
	OmitMirrorEnd Defect = iota + 192
	// OmitMirrorFreeze resumes a mirror without its lost freeze.
	OmitMirrorFreeze
	// OmitEraCheck hides the records of lost eras from the plan.
	OmitEraCheck
	// OmitIntactLogs hides from the plan the records that only intact regions have logged.
	OmitIntactLogs
	// OmitGenerationCheck lets abandoned nodes rejoin.
	OmitGenerationCheck
	// KeepPeerState leaves the running executors the digests and inputs of the lost nodes.
	KeepPeerState
	// OmitInheritedDependencies hides from the plan the batches on which an executor's inputs depended.
	OmitInheritedDependencies
	// OmitVerdicts hides from the plan that a cross-border record is a write set.
	OmitVerdicts
)

var errInterrupted = errors.New("the command was interrupted")

// operator is the recovery.Cluster of one command.
type operator struct {
	*disasterRun
	// remainingChangeCount, unless negative, counts the changes before the one that reaches only some nodes and ends the command.
	remainingChangeCount int
	isInterrupted        bool
	changeCount          int
	plans                []*recovery.Plan
	// omittedPromises has what a defect has kept from each mirror, so that the reports can still show it.
	omittedPromises []recovery.LogExtension
}

func (d *disasterRun) getNodeName(id txn.NodeID) string {
	location := d.topology.GetLocation(id)
	return fmt.Sprintf("%s-%c-%d", d.topology.GetHomeName(location.Region), 'a'+location.Zone, location.Index+1)
}

func (d *disasterRun) getRecoveryNode(n *node) recovery.VirtualNode {
	return recovery.VirtualNode{ID: n.id, Topology: d.topology, GetHostName: d.getNodeName}
}

func (o *operator) runCommand(regions txn.HomeSet, acceptsFork bool) error {
	command := recovery.Command{
		Config: &config.Cluster{Regions: o.topology.GetRegionNames()}, Cluster: o, AcceptsDataLoss: true, AcceptsFork: acceptsFork,
		PrintPlan: func(plan *recovery.Plan) { o.plans = append(o.plans, plan) }, ReportProgress: func(string) {},
	}
	for _, n := range o.nodes {
		command.Config.Nodes = append(command.Config.Nodes, config.Node{Name: o.getNodeName(n.id), Region: o.topology.GetHomeName(n.region)})
	}
	for region := range regions.All() {
		command.Regions = append(command.Regions, o.topology.GetHomeName(region))
	}
	_, err := command.Run(context.Background())
	return err
}

func (o *operator) CollectReports(context.Context) (reports []recovery.Report, _ error) {
	for _, n := range o.listPresentNodes() {
		report := recovery.Report{ProtocolVersion: recovery.ProtocolVersion, Node: o.getNodeName(n.id), Region: o.topology.GetHomeName(n.region), ClusterID: "simulated"}
		if err := o.getRecoveryNode(n).AddReplicaReports(&report, n.logs); err != nil {
			return nil, err
		}
		for _, omitted := range o.omittedPromises {
			for i, r := range report.Replicas {
				if r.VirtualNode == omitted.VirtualNode && r.Stream == omitted.Stream && !r.IsCrossRegion {
					report.Replicas[i].Promise = *omitted.Promise
				}
			}
		}
		report.Executors, report.UnreadyReason = []recovery.ExecutorReport{o.getRecoveryNode(n).BuildExecutorReport(n.executor)}, o.findUnreadyReason(n)
		for i := range report.Executors[0].Streams {
			if o.options.Defect == OmitInheritedDependencies {
				report.Executors[0].Streams[i].Inherited = shard.Dependency{}
			}
		}
		for _, id := range o.topology.ListRegionNodes(n.region) {
			report.Hosts = append(report.Hosts, o.getNodeName(id))
		}
		reports = append(reports, report)
		// The reports are not of one instant.
		o.runFor(o.drawDuration(2 * time.Millisecond))
	}
	return reports, o.failure
}

func (o *operator) findUnreadyReason(n *node) string {
	if n.logs.GetStatus().CountRejoiningReplicas(true) > 0 {
		return "a log replica is rejoining"
	}
	if n.executor.GetAdmittedHomes(n.readClock(o.now)) != o.topology.GetRegions() {
		return "a region is outside the view"
	}
	return ""
}

func (o *operator) ReadHeaders(_ context.Context, _ string, request recovery.HeaderRequest) (recovery.HeaderPage, error) {
	o.runFor(o.drawDuration(10 * time.Millisecond))
	page, err := request.ReadPage(o.nodes[request.VirtualNode-1].logs)
	page.Headers = slices.DeleteFunc(page.Headers, func(header txn.Header) bool {
		return o.options.Defect == OmitEraCheck && header.Position.Era > request.LastEra || o.options.Defect == OmitIntactLogs && !o.damagedRegions.Contains(request.Stream.Home)
	})
	page.Verdicts = slices.DeleteFunc(page.Verdicts, func(position txn.Position) bool {
		return o.options.Defect == OmitVerdicts || o.options.Defect == OmitEraCheck && position.Era > request.LastEra
	})
	if o.options.Defect == OmitEraCheck && page.LastWriteSet.Era > request.LastEra {
		page.LastWriteSet = txn.Position{}
	}
	return page, err
}

// countChange may interrupt the command, or cut off a region.
func (o *operator) countChange() {
	o.isInterrupted = o.isInterrupted || o.remainingChangeCount == 0
	o.changeCount, o.remainingChangeCount = o.changeCount+1, o.remainingChangeCount-1
	if o.disaster == RandomLoss && o.random.IntN(30) == 0 {
		o.cutRegion, o.cutEndsAt = o.pickRegion(o.topology.GetRegions()), o.now.Add(o.drawDuration(2*fenceDuration))
	}
}

func (o *operator) ApplyAction(_ context.Context, names []string, action recovery.Action) (err error) {
	if o.isInterrupted {
		return errInterrupted
	}
	if o.countChange(); action.Resumption != nil {
		// Half of the commands that would outlast their changes end in the last one.
		o.isInterrupted = o.isInterrupted || o.remainingChangeCount >= 0 && o.random.IntN(2) == 0
		o.observeResumption()
	}
	for _, n := range o.listPresentNodes() {
		switch {
		case !slices.Contains(names, o.getNodeName(n.id)) || o.isInterrupted && o.random.IntN(2) == 0:
		case action.LossNotice != nil:
			if o.options.Defect != KeepPeerState {
				n.executor.DiscardPeerState()
			}
		case action.Extension != nil:
			err = o.plantPromiseDefect(*action.Extension).ApplyTo(n.logs)
		case action.Resumption != nil:
			action.Resumption.ApplyTo(o.getRecoveryNode(n), n.logs)
		default:
			o.check(fmt.Errorf("a cluster within its retention gets the action %+v", action))
		}
	}
	return errors.Join(err, o.Sleep(context.Background(), o.drawDuration(10*time.Millisecond)))
}

func (o *operator) plantPromiseDefect(extension recovery.LogExtension) *recovery.LogExtension {
	o.result.countExtension(&extension)
	if defect := o.options.Defect; extension.Promise != nil && (defect == OmitMirrorEnd || defect == OmitMirrorFreeze) {
		o.omittedPromises = append(o.omittedPromises, extension)
		if extension.Promise = new(*extension.Promise); defect == OmitMirrorEnd {
			extension.Promise.EndTime = 0
		} else {
			extension.Promise.FrozenBelow = 0
		}
	}
	return &extension
}

// ExcludeAbandonedDisks models package clusterid. The abandoned nodes restart soon afterwards.
func (o *operator) ExcludeAbandonedDisks(ctx context.Context, regions, _ []string) error {
	o.countChange()
	o.excludesAbsentNodes = o.options.Defect != OmitGenerationCheck
	for _, id := range o.absentNodes {
		if !slices.Contains(regions, o.topology.GetHomeName(o.nodes[id-1].region)) && o.result.ChangingCommandCount == 0 {
			o.check(fmt.Errorf("the command does not exclude node %d", id))
		}
		o.schedule(o.drawDuration(fenceDuration), o.nodes[id-1].start)
	}
	return o.Sleep(ctx, 100*time.Millisecond)
}

func (o *operator) ReadClock() time.Time { return time.UnixMicro(int64(o.now)) }

func (o *operator) Sleep(_ context.Context, duration time.Duration) error {
	if o.isInterrupted {
		return errInterrupted
	}
	o.runFor(duration)
	return o.failure
}
