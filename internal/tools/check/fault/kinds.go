package fault

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/tools/devcluster"
)

// kind is a family of faults.
type kind struct {
	name  string
	build func(targets) Fault
}

var kinds = []kind{
	{name: "kill-node", build: func(t targets) Fault { return newKill(t.node.Name) }},
	{name: "kill-zone", build: func(t targets) Fault { return newKill(t.node.Zone) }},
	{name: "kill-two-zones", build: func(t targets) Fault { return newKill(t.node.Zone, t.sibling.Zone) }},
	{name: "kill-region", build: func(t targets) Fault { return newKill(t.node.Region) }},
	{name: "kill-all", build: func(t targets) Fault { return newKill(t.regions...) }},
	{name: "pause", build: func(t targets) Fault { return newPause(t.chooseScope()) }},
	{name: "cut-zone", build: func(t targets) Fault { return newCut(t.node.Zone, "", t.node.Zone) }},
	{name: "cut-region", build: func(t targets) Fault { return newRegionCut(t.node.Region) }},
	{name: "lose-region", build: buildRegionLoss},
	{name: "cut-link", build: buildLinkCut},
	{name: "cut-zone-from-region", build: buildPartialCut},
	{name: "cut-one-way", build: buildOneWayCut},
	{name: "cut-two-regions", build: func(t targets) Fault {
		return combineFaults(t, newRegionCut(t.node.Region), newRegionCut(t.foreign.Region))
	}},
	{name: "cut-and-kill", build: func(t targets) Fault {
		cutRegion := []string{t.node.Region, t.foreign.Region}[t.random.IntN(2)]
		return combineFaults(t, newRegionCut(cutRegion), newKill(t.chooseScope()))
	}},
	{name: "delay", build: buildDelay},
	{name: "slow-node", build: buildSlowNode},
	{name: "slow-disk", build: buildSlowDisk},
	{name: "lossy-link", build: buildLossyLink},
	{name: "clock-skew", build: buildClockSkew},
	{name: "wipe", build: buildWipe},
	{name: "restore-disk", build: buildDiskRestore},
	{name: "old-disk", build: buildOldDisk},
	{name: "reboot", build: func(t targets) Fault { return newReboot(t.chooseScope()) }},
	{name: "corrupt-file", build: buildFileCorruption},
	{name: "full-disk", build: buildFullDisk},
	{name: "past-retention", build: buildCutPastRetention},
	{name: "add-node", build: buildNodeAddition},
	{name: "replace-node", build: buildNodeReplacement},
	{name: "interrupt-move", build: buildInterruptedMove},
}

// newProcessAction returns the action that applies a process command to each of selectors.
func newProcessAction(command func(*devcluster.Cluster, string) ([]string, error), selectors ...string) Action {
	return func(_ context.Context, cluster *devcluster.Cluster) error {
		for _, selector := range selectors {
			if _, err := command(cluster, selector); err != nil {
				return err
			}
		}
		return nil
	}
}

func newSequence(actions ...Action) Action {
	return func(ctx context.Context, cluster *devcluster.Cluster) error {
		for _, action := range actions {
			if err := action(ctx, cluster); err != nil {
				return err
			}
		}
		return nil
	}
}

func newSleep(duration time.Duration) Action {
	return func(context.Context, *devcluster.Cluster) error {
		time.Sleep(duration)
		return nil
	}
}

func healCluster(ctx context.Context, cluster *devcluster.Cluster) error { return cluster.Heal(ctx) }

func newKill(selectors ...string) Fault {
	return Fault{
		Description: "kill " + strings.Join(selectors, ", "), Impaired: selectors,
		Inject: newProcessAction((*devcluster.Cluster).Kill, selectors...), Repair: newProcessAction((*devcluster.Cluster).Start, selectors...),
	}
}

// newReboot is a kill after which the nodes have no mark, so that they need the other zones to verify their disks.
func newReboot(selector string) Fault {
	f := newKill(selector)
	f.Description, f.DamagesDisk, f.Inject = "reboot "+selector, true, newProcessAction((*devcluster.Cluster).PowerOff, selector)
	return f
}

func newPause(selector string) Fault {
	return Fault{
		Description: "pause " + selector, Impaired: []string{selector},
		Inject: newProcessAction((*devcluster.Cluster).Pause, selector), Repair: newProcessAction((*devcluster.Cluster).Resume, selector),
	}
}

// newCut cuts a from b, or from everything else if b is empty.
func newCut(a, b string, impaired ...string) Fault {
	return Fault{
		Description: strings.TrimSuffix("cut "+a+" from "+b, " from "), Impaired: impaired, Repair: healCluster,
		Inject: func(ctx context.Context, cluster *devcluster.Cluster) error { return cluster.Cut(ctx, a, b) },
	}
}

func newRegionCut(region string) Fault {
	f := newCut(region, "")
	f.Isolated = []string{region}
	return f
}

func buildRegionLoss(t targets) Fault {
	region := t.node.Region
	f := []Fault{newRegionCut(region), newKill(region), newPause(region)}[t.random.IntN(3)]
	f.Description, f.MustSettle = f.Description+" until the majority has settled", true
	return f
}

// buildLinkCut cuts two zones of a region, or two regions, from each other only.
func buildLinkCut(t targets) Fault {
	if t.random.IntN(2) == 0 {
		return newCut(t.node.Zone, t.sibling.Zone, t.node.Zone)
	}
	f := newCut(t.node.Region, t.foreign.Region)
	f.Isolated = []string{t.node.Region}
	return f
}

// buildPartialCut cuts a zone from the rest of its own region, or from one other region.
func buildPartialCut(t targets) Fault {
	return newCut(t.node.Zone, []string{t.node.Region, t.foreign.Region}[t.random.IntN(2)], t.node.Zone)
}

// impairLinks marks the nodes or the region of selector, whose links to everything else f disturbs.
func (f *Fault) impairLinks(t targets, selector string) {
	if selector == t.node.Region {
		f.Isolated = []string{selector}
	} else {
		f.Impaired = []string{selector}
	}
}

func buildOneWayCut(t targets) Fault {
	from, to := t.chooseScope(), ""
	f := Fault{Description: "drop what " + from + " sends", Repair: healCluster}
	f.impairLinks(t, from)
	if t.random.IntN(2) == 0 {
		f.Description, from, to = "drop what "+from+" receives", "", from
	}
	f.Inject = func(ctx context.Context, cluster *devcluster.Cluster) error { return cluster.CutOneWay(ctx, from, to) }
	return f
}

func buildDelay(t targets) Fault {
	selector, delay := t.chooseScope(), drawDuration(t.random, 20*time.Millisecond, 900*time.Millisecond)
	f := Fault{
		Description: fmt.Sprintf("delay %s by %v", selector, delay), Repair: healCluster,
		Inject: func(ctx context.Context, cluster *devcluster.Cluster) error {
			return cluster.Delay(ctx, selector, delay)
		},
	}
	f.impairLinks(t, selector)
	return f
}

// buildClockSkew restarts a node with a wall clock that is wrong from the start, or that steps soon after.
func buildClockSkew(t targets) Fault {
	offset := []time.Duration{3 * time.Second, -3 * time.Second, time.Hour, -time.Hour}[t.random.IntN(4)]
	delay := []time.Duration{0, 2 * time.Second}[t.random.IntN(2)]
	kill := newKill(t.node.Name)
	startSkewed := func(ctx context.Context, cluster *devcluster.Cluster) error {
		return kill.Repair(ctx, cluster.WithEnvironment(fmt.Sprintf("%s=%s=%v@%v", clock.OffsetVariable, t.node.Name, offset, delay)))
	}
	return Fault{
		Description: fmt.Sprintf("skew the clock of %s by %v, %v after a restart", t.node.Name, offset, delay),
		Inject:      newSequence(kill.Inject, startSkewed, newSleep(delay)), Repair: newSequence(kill.Inject, kill.Repair),
	}
}

// combineFaults starts second while the cluster is still reacting to first, and repairs it first.
func combineFaults(t targets, first, second Fault) Fault {
	delay := drawDuration(t.random, 0, 2*time.Second)
	return Fault{
		Description: fmt.Sprintf("%s, and %v later %s", first.Description, delay, second.Description),
		Impaired:    slices.Concat(first.Impaired, second.Impaired), Isolated: slices.Concat(first.Isolated, second.Isolated),
		Inject: newSequence(first.Inject, newSleep(delay), second.Inject), Repair: newSequence(second.Repair, newSleep(delay), first.Repair),
	}
}
