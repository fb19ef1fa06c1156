package membership

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/server/config"
)

// startTimeout is how long a recovery waits for a node to start its virtual nodes.
const startTimeout = time.Minute

// electionTimeout is how long a recovery waits for a leader of a cross-region log.
const electionTimeout = time.Minute

// callRecoveryPath calls the named nodes concurrently, with a POST unless body is nil. It returns the reports of those that
// answer, and the errors of the others.
func (c *Client) callRecoveryPath(ctx context.Context, names []string, path string, body any) ([]RecoveryReport, error) {
	ctx, cancel := context.WithTimeout(ctx, statusTimeout)
	defer cancel()
	method, encoded := http.MethodGet, []byte(nil)
	if body != nil {
		method, encoded = http.MethodPost, encodeJSON(body)
	}
	nodes := slices.DeleteFunc(slices.Clone(c.cluster.Nodes), func(node config.Node) bool { return !slices.Contains(names, node.Name) })
	reports, errs := make([]RecoveryReport, len(nodes)), make([]error, len(nodes))
	var calls sync.WaitGroup
	for i, node := range nodes {
		calls.Go(func() { errs[i] = c.callPath(ctx, node, method, path, encoded, &reports[i]) })
	}
	calls.Wait()
	return slices.DeleteFunc(reports, func(r RecoveryReport) bool { return r.Node == "" }), errors.Join(errs...)
}

// PlanRecovery asks every node for its replicas, and changes nothing.
func (c *Client) PlanRecovery(ctx context.Context, regions []string) (*RecoveryPlan, error) {
	for _, region := range regions {
		if !slices.Contains(c.cluster.Regions, region) {
			return nil, fmt.Errorf("unknown region %q, expected one of %q", region, c.cluster.Regions)
		}
	}
	return c.waitForPlan(ctx, regions, nil)
}

// waitForPlan returns a plan once no node is starting and all of requiredNodes answer, so that it gives up no running node.
// A node of another region that is still starting after startTimeout counts as silent, as it does in the later plans, whose requiredNodes omit it.
func (c *Client) waitForPlan(ctx context.Context, regions, requiredNodes []string) (*RecoveryPlan, error) {
	var names []string
	for _, node := range c.cluster.Nodes {
		names = append(names, node.Name)
	}
	participants := requiredNodes
	isOptional := func(r RecoveryReport) bool {
		return r.IsStarting && r.ClusterID != "" && !slices.Contains(regions, r.Region) && !slices.Contains(participants, r.Node)
	}
	for deadline := time.Now().Add(startTimeout); ; time.Sleep(clientPollInterval) {
		reports, err := c.callRecoveryPath(ctx, names, RecoveryPath, nil)
		if len(reports) == 0 || errors.Is(err, errRefused) {
			return nil, fmt.Errorf("list the log replicas: %w", err)
		}
		if len(participants) > 0 {
			reports = slices.DeleteFunc(reports, isOptional)
		}
		awaited := listAwaitedNodes(regions, requiredNodes, reports)
		if len(awaited) == 0 {
			return c.buildPlan(ctx, regions, reports), nil
		}
		if time.Now().After(deadline) {
			err := c.buildStartTimeoutError(regions, awaited, reports)
			remaining := slices.DeleteFunc(slices.Clone(reports), isOptional)
			if optionalCount := len(reports) - len(remaining); optionalCount < len(awaited) || errors.As(err, new(*MissingClusterIDError)) {
				return nil, err
			}
			return c.buildPlan(ctx, regions, remaining), nil
		}
		// A node closes its HTTP port while it replaces its first virtual node.
		requiredNodes = append(slices.Clip(requiredNodes), awaited...)
		c.reportProgress("waiting for " + strings.Join(awaited, ", ") + " to start")
	}
}

func (c *Client) buildPlan(ctx context.Context, regions []string, reports []RecoveryReport) *RecoveryPlan {
	plan := buildRecoveryPlan(c.cluster, regions, reports)
	c.addDependencyForks(ctx, plan)
	return plan
}

// listAwaitedNodes returns those of requiredNodes without a report, and the nodes that do not run their current virtual nodes.
func listAwaitedNodes(regions, requiredNodes []string, reports []RecoveryReport) []string {
	awaited := slices.DeleteFunc(slices.Clone(requiredNodes), func(name string) bool { return hasReport(reports, name) })
	for _, r := range reports {
		hasOldPlacement := slices.Contains(regions, r.Region) && slices.ContainsFunc(reports, func(other RecoveryReport) bool {
			return other.Region == r.Region && other.ClusterID == r.ClusterID && other.PlacementVersion > r.PlacementVersion
		})
		if r.IsStarting || hasOldPlacement {
			awaited = append(awaited, r.Node)
		}
	}
	slices.Sort(awaited)
	return slices.Compact(awaited)
}

// ApplyRecovery carries out plan, and waits until the logs of its regions, and the cross-region logs, have resumed. Each preparatory step leads
// to a new plan, which is applied only if checkPlan accepts it.
func (c *Client) ApplyRecovery(ctx context.Context, plan *RecoveryPlan, checkPlan func(*RecoveryPlan) error) (err error) {
	accepted, nodesWithMirrorGap := plan, plan.nodesWithMirrorGap
	for !plan.isPrepared() {
		if err := c.prepareRecovery(ctx, plan); errors.Is(err, errRefused) {
			return err
		}
		for i := 0; i < len(plan.leaderlessMirrors) && len(plan.nodesWithoutID) == 0; i++ {
			if err := c.resumeMirror(ctx, plan, plan.leaderlessMirrors[i]); err != nil {
				return fmt.Errorf("%w; repeat the command to continue", err)
			}
		}
		time.Sleep(clientPollInterval)
		if plan, err = c.waitForPlan(ctx, plan.Regions, plan.participants); err != nil {
			return err
		}
		if err := cmp.Or(checkPlan(plan), plan.checkValueLossesStated(accepted)); err != nil {
			return fmt.Errorf("the logs have not resumed: %w", err)
		}
		nodesWithMirrorGap = slices.Concat(nodesWithMirrorGap, plan.nodesWithMirrorGap)
	}
	if err := c.resumeLogs(ctx, plan); err != nil {
		return err
	}
	// The replicas of a keyless node may learn only now that they cannot send it a snapshot.
	mayNeedRebuild := len(plan.Forks) == 0 && len(accepted.valueLosses) == 0 &&
		slices.ContainsFunc(plan.executors, func(e ExecutorReport) bool { return e.CanAcceptValueLoss && slices.Contains(plan.Regions, e.Region) })
	if len(plan.rebuilds) == 0 && !plan.hasDeferredRebuild && !mayNeedRebuild {
		if err := c.waitForCurrentHomes(ctx, nodesWithMirrorGap); err != nil {
			return err
		}
		if len(accepted.valueLosses) > 0 && len(plan.Forks) == 0 {
			return c.waitForKeylessRows(ctx, plan)
		}
		return nil
	}
	if plan, err = c.waitForRebuildPlan(ctx, plan); err != nil {
		return err
	}
	if err := checkPlan(plan); err != nil {
		return fmt.Errorf("the logs have resumed, but no other region has caught up or can send its rows: %w", err)
	}
	if len(plan.rebuilds) == 0 {
		return plan.checkCaughtUp()
	}
	return c.applyRebuilds(ctx, plan)
}

// checkCaughtUp returns an error unless every executor of p.Regions is ready.
func (p *RecoveryPlan) checkCaughtUp() error {
	// A node learns that it needs a snapshot only when its replay reaches a purged batch.
	if waiting := p.selectExecutors(func(e ExecutorReport) bool { return slices.Contains(p.Regions, e.Region) && !e.IsReady }); len(waiting) > 0 {
		return fmt.Errorf("the logs have resumed, but %s has not caught up; repeat the command if its log says that it needs a snapshot", waiting[0].Node)
	}
	return nil
}

// resumeMirror returns once mirror has a leader. It sends the loss only once, because that restarts a replica's verification.
func (c *Client) resumeMirror(ctx context.Context, plan *RecoveryPlan, mirror ReplicaReport) error {
	var names []string
	for _, member := range selectReplicas(plan.replicas, mirror.isInGroupOf) {
		names = append(names, member.Node)
	}
	reports, err := c.callRecoveryPath(ctx, names, mirrorLossPath, MirrorLoss{Home: mirror.Home, Partition: mirror.Partition, AbandonedNodes: plan.AbandonedNodes})
	for deadline := time.Now().Add(electionTimeout); err == nil; {
		if slices.ContainsFunc(listReplicas(reports), func(r ReplicaReport) bool { return r.Node == mirror.Node && r.isInGroupOf(mirror) && r.HasLeader }) {
			return nil
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("the mirror of %s on %s has had no leader for %v", mirror.formatLogName(), mirror.Node, electionTimeout)
		}
		c.reportProgress("waiting for the mirrors that have the lost batches to elect leaders")
		time.Sleep(clientPollInterval)
		reports, err = c.callRecoveryPath(ctx, names, RecoveryPath, nil)
	}
	return err
}

func (c *Client) resumeLogs(ctx context.Context, plan *RecoveryPlan) error {
	reports, err := c.callRecoveryPath(ctx, plan.participants, RecoveryPath, plan.AcceptedLoss)
	for deadline := time.Now().Add(electionTimeout); err == nil; {
		waiting := selectReplicas(listReplicas(reports), plan.isAwaited)
		if len(waiting) == 0 {
			return nil
		}
		// Nodes that answer here may be cut off from each other. A replica that has a leader only needs time.
		index := slices.IndexFunc(waiting, func(r ReplicaReport) bool { return r.IsCrossRegion && !r.HasLeader })
		if index < 0 || slices.ContainsFunc(waiting, plan.isRegional) {
			deadline = time.Now().Add(electionTimeout)
		} else if time.Now().After(deadline) {
			return fmt.Errorf("the regional logs have resumed, but the replica of %s on %s has had no leader for %v; "+
				"check the other regions and the links to them, and repeat the command", waiting[index].formatLogName(), waiting[index].Node, electionTimeout)
		}
		c.reportProgress("waiting for the log replicas to elect leaders and catch up")
		time.Sleep(clientPollInterval)
		reports, err = c.callRecoveryPath(ctx, plan.participants, RecoveryPath, nil)
	}
	return fmt.Errorf("%w; repeat the command to continue", err)
}

// isAwaited reports whether r must still vote or find a leader before the recovery is complete.
func (p *RecoveryPlan) isAwaited(r ReplicaReport) bool {
	return slices.Contains(p.Regions, r.Region) && (r.IsRejoining || !r.HasLeader && !r.IsCrossRegion) && !slices.ContainsFunc(p.blockedLogs, r.isInGroupOf)
}

func (c *Client) prepareRecovery(ctx context.Context, plan *RecoveryPlan) (err error) {
	if len(plan.nodesWithoutID) > 0 {
		c.reportProgress("waiting for " + strings.Join(plan.nodesWithoutID, ", ") + " to adopt the cluster ID")
		_, err = c.callRecoveryPath(ctx, plan.nodesWithoutID, adoptionPath, struct{}{})
		return err
	}
	for _, repair := range plan.repairs {
		// Padding hides the end of a log from addDependencyForks, which must first see all returned batches.
		if repair.Source == 0 && plan.isAwaitingBatches() {
			continue
		}
		c.reportProgress("waiting for the longest copies to take the lost batches")
		_, repairErr := c.callRecoveryPath(ctx, []string{repair.node}, repairPath, repair)
		err = errors.Join(err, repairErr)
	}
	for _, e := range plan.valueLosses {
		c.reportProgress("waiting for the nodes to open their rows without the personal values")
		_, lossErr := c.callRecoveryPath(ctx, []string{e.Node}, valueLossPath, e.VirtualNode)
		err = errors.Join(err, lossErr)
	}
	return err
}
