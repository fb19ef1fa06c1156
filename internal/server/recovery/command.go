package recovery

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

const (
	pollInterval = 250 * time.Millisecond
	// stepTimeout is how long a step may make no progress.
	stepTimeout = time.Minute
)

// The reasons for which a Command does not apply the plan that it has printed.
var (
	ErrObstacles           = errors.New("take the steps above, and repeat the command")
	ErrDataLossNotAccepted = errors.New("pass --accept-data-loss to continue")
	ErrForkNotAccepted     = errors.New("restore a backup into a new cluster, or pass --accept-fork")
	ErrPlanChanged         = errors.New("the plan now loses more than it first stated; check it, and repeat the command")
)

// ErrRefused marks an error of a Cluster that no repetition will remove.
var ErrRefused = errors.New("the change was refused")

// Cluster is a Command's access to the nodes and to time. Nodes are named by their process.
type Cluster interface {
	// CollectReports returns the reports of the nodes that answer, in the order of the cluster file. It fails if there is none.
	CollectReports(ctx context.Context) ([]Report, error)
	ReadHeaders(ctx context.Context, node string, request HeaderRequest) (HeaderPage, error)
	// ApplyAction tries all of nodes, and fails if any does.
	ApplyAction(ctx context.Context, nodes []string, action Action) error
	// ExcludeAbandonedDisks returns once participants exchange no message with any other disk of regions that has data.
	ExcludeAbandonedDisks(ctx context.Context, regions, participants []string) error
	ReadClock() time.Time
	Sleep(ctx context.Context, duration time.Duration) error
}

// Command is one run of `domicile recover`. After any error, a new Command continues the recovery.
type Command struct {
	Config  *config.Cluster
	Cluster Cluster
	// Regions are those in which the command may abandon nodes and resume groups.
	Regions []string
	// AcceptsFork allows the result of Plan.ListPartialTransactions.
	AcceptsDataLoss, AcceptsFork bool
	// PrintPlan receives each plan before the command applies or refuses it.
	PrintPlan func(*Plan)
	// ReportProgress receives what the command is waiting for, at each poll.
	ReportProgress func(string)

	// participants and abandonedNodes are those of the accepted plan.
	participants, abandonedNodes []string
	omitsOptionalNodes           bool
	hasResumedLogs               bool
}

// Run returns a nil error only once all nodes that answer are ready, and the digests of all regions agree.
func (c *Command) Run(ctx context.Context) (isChanged bool, _ error) {
	for _, region := range c.Regions {
		if !slices.Contains(c.Config.Regions, region) {
			return false, fmt.Errorf("unknown region %q, expected one of %q", region, c.Config.Regions)
		}
	}
	plan, err := c.findNeededPlan(ctx)
	if missing := (*missingClusterIDError)(nil); errors.As(err, &missing) {
		return c.AcceptsDataLoss, c.startKeylessNodes(ctx, missing)
	}
	if err == nil && plan != nil {
		c.PrintPlan(plan)
		err = c.checkAccepted(plan)
	}
	if err != nil {
		return false, fmt.Errorf("nothing was changed: %w", err)
	} else if plan == nil {
		return false, nil
	}
	c.participants, c.abandonedNodes, c.omitsOptionalNodes = plan.participants, plan.AbandonedNodes, true
	if err := c.resumeLogs(ctx, plan); err != nil {
		return true, fmt.Errorf("the recovery is incomplete: %w", err)
	}
	c.hasResumedLogs = true
	if err := c.rebuildAndVerify(ctx, plan); err != nil {
		return true, fmt.Errorf("the logs have resumed, but %w", err)
	}
	return true, nil
}

// findNeededPlan returns nil if the cluster passes the verification without a change. An interrupted command may have left only that step.
func (c *Command) findNeededPlan(ctx context.Context) (*Plan, error) {
	for {
		plan, err := c.computePlan(ctx)
		if err != nil || plan.isNeeded() {
			return plan, err
		}
		if plan, err = c.waitUntilRecovered(ctx, plan.findHighestSeal(), (*Plan).isNeeded); plan == nil {
			return nil, err
		}
	}
}

// checkAccepted returns what the operator must do before plan may be applied, or nil.
func (c *Command) checkAccepted(plan *Plan) error {
	needsFork := len(plan.ListPartialTransactions()) > 0 && !c.AcceptsFork
	switch {
	case len(plan.Obstacles) > 0:
		return ErrObstacles
	case !c.AcceptsDataLoss && needsFork:
		return fmt.Errorf("%w, together with --accept-fork", ErrDataLossNotAccepted)
	case !c.AcceptsDataLoss:
		return ErrDataLossNotAccepted
	case needsFork:
		return ErrForkNotAccepted
	}
	return nil
}

// losesMoreThan reports whether p has a consequence that stated, a plan of the same command, lacks.
func (p *Plan) losesMoreThan(stated *Plan) bool {
	for stream, end := range p.Ends {
		if statedEnd, exists := stated.Ends[stream]; !exists || end.Less(statedEnd) {
			return true
		}
	}
	for _, g := range filterSlice(p.groups, (*group).isDamaged) {
		if statedGroup := stated.findGroup(g.groupID); statedGroup == nil || !statedGroup.isDamaged() {
			return true
		}
	}
	statedIDs := map[txn.ID]bool{}
	for _, t := range stated.ListPartialTransactions() {
		statedIDs[t.ID] = true
	}
	return slices.ContainsFunc(p.ListPartialTransactions(), func(t Transaction) bool { return !statedIDs[t.ID] }) ||
		slices.ContainsFunc(p.resumedRegions, func(region string) bool { return !slices.Contains(stated.resumedRegions, region) }) ||
		slices.ContainsFunc(p.AbandonedNodes, func(name string) bool { return !slices.Contains(stated.AbandonedNodes, name) }) ||
		slices.ContainsFunc(p.valueLosses, func(e ExecutorReport) bool {
			return !stated.hasValueLoss(e)
		})
}

// checkUnchanged prints plan and returns an error unless the acceptance of stated covers it.
func (c *Command) checkUnchanged(plan, stated *Plan) error {
	err := c.checkAccepted(plan)
	if err == nil && plan.losesMoreThan(stated) {
		err = ErrPlanChanged
	}
	if err != nil {
		c.PrintPlan(plan)
	}
	return err
}

func (c *Command) waitForNextPoll(ctx context.Context, progress string) error {
	c.ReportProgress(progress)
	return c.Cluster.Sleep(ctx, pollInterval)
}

// startKeylessNodes never resumes the logs, because no earlier run could state what may be lost.
func (c *Command) startKeylessNodes(ctx context.Context, missing *missingClusterIDError) error {
	if !c.AcceptsDataLoss {
		return fmt.Errorf("nothing was changed: %w; pass --accept-data-loss to give them that ID", missing)
	}
	if err := c.adoptClusterID(ctx, missing.nodesWithoutID); err != nil {
		return err
	}
	plan, err := c.computePlan(ctx)
	if err != nil {
		return err
	}
	c.PrintPlan(plan)
	return errors.New("the nodes have started, but the logs have not resumed; repeat the command to continue")
}

func (c *Command) adoptClusterID(ctx context.Context, nodes []string) error {
	c.participants = slices.Concat(c.participants, nodes)
	for deadline := c.Cluster.ReadClock().Add(stepTimeout); len(nodes) > 0; {
		// A node may close its HTTP port before it answers.
		err := c.Cluster.ApplyAction(ctx, nodes, Action{AdoptsClusterID: true})
		if errors.Is(err, ErrRefused) || c.Cluster.ReadClock().After(deadline) {
			return errors.Join(fmt.Errorf("%s did not adopt the cluster ID", strings.Join(nodes, ", ")), err)
		}
		if err := c.waitForNextPoll(ctx, "waiting for "+strings.Join(nodes, ", ")+" to adopt the cluster ID"); err != nil {
			return err
		}
		plan, err := c.takeInventory(ctx)
		if err != nil {
			return err
		}
		nodes = plan.nodesWithoutID
	}
	return nil
}

// resumeLogs excludes the abandoned disks, decides on the logs that then remain, makes that decision durable, and only then resumes all groups.
func (c *Command) resumeLogs(ctx context.Context, accepted *Plan) error {
	if err := c.adoptClusterID(ctx, accepted.nodesWithoutID); err != nil {
		return err
	}
	if len(accepted.resumedRegions) > 0 {
		if err := c.checkAdoptedNodes(ctx, accepted); err != nil {
			return err
		}
		if err := c.Cluster.ExcludeAbandonedDisks(ctx, accepted.resumedRegions, accepted.participants); err != nil {
			return suggestRepetition(err)
		}
	}
	if err := c.acceptValueLosses(ctx, accepted); err != nil {
		return err
	}
	decided, err := c.computePlan(ctx)
	if err != nil {
		return err
	}
	if err := c.checkUnchanged(decided, accepted); err != nil {
		return err
	}
	if len(decided.valueLosses) > 0 {
		return suggestRepetition(fmt.Errorf("%s has not opened its rows", decided.valueLosses[0].Node))
	}
	if err := c.extendLogs(ctx, decided); err != nil || !decided.needsResumption() {
		return err
	}
	notice, resumption := LossNotice{Regions: accepted.resumedRegions}, Resumption{Regions: decided.resumedRegions}
	for _, e := range decided.executors {
		notice.KeyIDs = append(notice.KeyIDs, e.KeyID)
	}
	// The other silent nodes vote only in groups whose active members have every commit.
	for _, node := range decided.silentNodes {
		resumption.SilentNodes = append(resumption.SilentNodes, node.Name)
	}
	if err := c.Cluster.ApplyAction(ctx, decided.participants, Action{LossNotice: &notice}); err != nil {
		return suggestRepetition(err)
	}
	return suggestRepetition(c.Cluster.ApplyAction(ctx, decided.participants, Action{Resumption: &resumption}))
}

// checkAdoptedNodes plans again before the exclusion, because accepted lacks the executors of the nodes that had no cluster ID.
func (c *Command) checkAdoptedNodes(ctx context.Context, accepted *Plan) error {
	if len(accepted.nodesWithoutID) == 0 {
		return nil
	}
	plan, err := c.computePlan(ctx)
	if err != nil {
		return err
	}
	return c.checkUnchanged(plan, accepted)
}

func suggestRepetition(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w; repeat the command to continue", err)
}

// acceptValueLosses precedes the deciding plan, which must see the checkpoints from which those nodes continue.
func (c *Command) acceptValueLosses(ctx context.Context, accepted *Plan) error {
	remaining, deadline := accepted.valueLosses, c.Cluster.ReadClock().Add(stepTimeout)
	for len(remaining) > 0 && c.Cluster.ReadClock().Before(deadline) {
		for _, e := range remaining {
			if err := c.Cluster.ApplyAction(ctx, []string{e.Node}, Action{ValueLossNode: e.VirtualNode}); errors.Is(err, ErrRefused) {
				return suggestRepetition(err)
			}
		}
		if err := c.waitForNextPoll(ctx, "waiting for the nodes to open their rows without the personal values"); err != nil {
			return err
		}
		plan, err := c.takeInventory(ctx)
		if err != nil {
			return err
		}
		remaining = filterSlice(plan.valueLosses, accepted.hasValueLoss)
	}
	return nil
}

func (p *Plan) hasValueLoss(e ExecutorReport) bool {
	return slices.ContainsFunc(p.valueLosses, func(other ExecutorReport) bool { return other.VirtualNode == e.VirtualNode })
}

// extendLogs returns once the extensions of decided are durable.
func (c *Command) extendLogs(ctx context.Context, decided *Plan) error {
	var deadline time.Time
	var previousEntryCount uint64
	for plan := decided; ; {
		extensions := plan.listExtensions(decided)
		if len(extensions) == 0 && !plan.hasUnsyncedCopy() {
			return nil
		}
		var err error
		for _, extension := range extensions {
			err = errors.Join(err, c.Cluster.ApplyAction(ctx, []string{extension.node}, Action{Extension: &extension}))
		}
		if entryCount := plan.countDamagedGroupEntries(); plan == decided || entryCount != previousEntryCount {
			deadline, previousEntryCount = c.Cluster.ReadClock().Add(stepTimeout), entryCount
		}
		if errors.Is(err, ErrRefused) || c.Cluster.ReadClock().After(deadline) {
			return errors.Join(errors.New("the longest copies have not taken the lost batches; check the links between the nodes, and repeat the command"), err)
		}
		if err := c.waitForNextPoll(ctx, "waiting for the longest copies to take the lost batches"); err != nil {
			return err
		}
		if plan, err = c.takeInventory(ctx); err != nil {
			return err
		}
		if err := c.checkUnchanged(plan, decided); err != nil {
			return err
		}
	}
}

// rebuildAndVerify follows the resumption. Only then can another region catch up and become a source, and only the
// replay shows whether a node needs a purged batch.
func (c *Command) rebuildAndVerify(ctx context.Context, accepted *Plan) error {
	canRebuild := func(p *Plan) bool {
		return len(p.rebuilds) > 0 && len(p.Obstacles) == 0 && !p.needsResumption() && len(p.listLeaderObstacles()) == 0 &&
			!slices.ContainsFunc(p.executors, func(e ExecutorReport) bool { return e.IsRebuilding })
	}
	for rebuiltNodes := map[txn.NodeID]bool{}; ; {
		plan, err := c.waitUntilRecovered(ctx, accepted.findHighestSeal(), canRebuild)
		if plan == nil {
			return err
		}
		if slices.ContainsFunc(plan.rebuilds, func(r Rebuild) bool { return rebuiltNodes[r.VirtualNode] }) {
			return errors.New("the copy of the rows was interrupted; repeat the command to continue")
		}
		if len(accepted.rebuilds) == 0 {
			c.PrintPlan(plan)
		}
		for _, rebuild := range plan.rebuilds {
			rebuiltNodes[rebuild.VirtualNode] = true
			err = errors.Join(err, c.Cluster.ApplyAction(ctx, []string{rebuild.node}, Action{Rebuild: &rebuild}))
		}
		if err != nil {
			return suggestRepetition(fmt.Errorf("the copy of the rows has not started: %w", err))
		}
	}
}

// waitUntilRecovered returns the first plan for which needsAction holds, or nil once Plan.checkRecovered has succeeded or timed out.
func (c *Command) waitUntilRecovered(ctx context.Context, minSeal txn.Seal, needsAction func(*Plan) bool) (*Plan, error) {
	var deadline time.Time
	for previous := (*Plan)(nil); ; {
		plan, err := c.takeInventory(ctx)
		if err != nil || needsAction(plan) {
			return plan, err
		}
		if previous == nil || plan.isCatchingUp(previous) {
			deadline = c.Cluster.ReadClock().Add(stepTimeout)
		}
		if previous, err = plan, plan.checkRecovered(minSeal); err == nil || errors.Is(err, ErrDiverged) {
			return nil, err
		}
		if c.Cluster.ReadClock().After(deadline) {
			c.PrintPlan(plan)
			return nil, fmt.Errorf("after %v, %w; check the nodes' logs and links, and repeat the command", stepTimeout, err)
		}
		if err := c.waitForNextPoll(ctx, "waiting for the nodes to catch up, and for their digests to agree; their logs show the progress"); err != nil {
			return nil, err
		}
	}
}
