package membership

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/domicile-db/domicile/internal/base/clock"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	monitorInterval         = time.Second
	foreignExchangeInterval = 5 * time.Second
	// rebuildRetryInterval is the time between attempts, and warnings, while a dead node cannot be rebuilt.
	rebuildRetryInterval = 10 * time.Second
	// DefaultRebuildAfter outlasts a reboot.
	DefaultRebuildAfter = 10 * time.Minute
)

// Run exchanges placements with a few members of the region each second, until ctx ends. It records
// who has deleted retired files, rebuilds a member that stays silent, and moves buckets.
func (c *Coordinator) Run(ctx context.Context) {
	var background sync.WaitGroup
	defer background.Wait()
	background.Go(func() {
		for clock.SleepUnlessDone(ctx, foreignExchangeInterval) {
			c.exchangeWithOtherRegion(ctx)
		}
	})
	background.Go(func() { c.runMoves(ctx) })
	rebuildAt := map[txn.NodeID]time.Time{}
	for ctx.Err() == nil {
		// The read fails while this process has no gateway. The exchanges then bring the placement.
		isServing := c.refreshPlacement() == nil
		current := c.GetPlacement()
		watched := c.listWatchedMembers(current)
		targets := slices.DeleteFunc(slices.Clone(current.Members), func(m Member) bool { return m.UnpurgedVersion == 0 || !isServing })
		if targets = append(targets, watched...); !isServing || len(rebuildAt) > 0 {
			// The watched members may all have been replaced without this process knowing.
			known := c.listKnownMembers()
			targets = append(targets, known[rand.N(len(known))])
		}
		reports := c.collectReports(ctx, targets, nil)
		if isServing {
			c.recordPurges(current, reports)
		}
		rebuildAt = c.rebuildSilentMembers(ctx, slices.DeleteFunc(watched, func(m Member) bool { return reports[m.ID] != nil }), rebuildAt)
		select {
		case <-ctx.Done():
		case <-time.After(monitorInterval):
		}
	}
}

// exchangeWithOtherRegion sends the placements to a random node abroad. Peer connections carry them too, but a region
// that has missed the replacement of every node that it knows accepts none.
func (c *Coordinator) exchangeWithOtherRegion(ctx context.Context) {
	members := slices.DeleteFunc(slices.Collect(maps.Values(c.Directory.current.Load().members)), func(m Member) bool { return m.Region == c.Self.Region || m.IsRemoved })
	if len(members) > 0 {
		c.exchange(ctx, members[rand.N(len(members))], exchangeRequest{})
	}
}

// listWatchedMembers returns the hosts of the next zone's replicas of this process's virtual nodes.
func (c *Coordinator) listWatchedMembers(current *Placement) (watched []Member) {
	for _, a := range current.ListAssignments(c.Self.ID) {
		if host := *current.FindMember(current.getAssignment(c.Topology.ListBucketReplicas(a.VirtualNode)[0]).Host); !slices.Contains(watched, host) {
			watched = append(watched, host)
		}
	}
	return watched
}

// listKnownMembers returns the other nodes of the region. It includes those of the cluster file, since
// an empty disk knows the added ones from nowhere else.
func (c *Coordinator) listKnownMembers() (members []Member) {
	for _, member := range c.Directory.current.Load().members {
		if member.Region == c.Self.Region && member.ID != c.Self.ID && !member.IsRemoved {
			members = append(members, member)
		}
	}
	return members
}

// recordPurges clears Member.UnpurgedVersion where reports allow it. The next round repeats a failure.
func (c *Coordinator) recordPurges(current *Placement, reports map[txn.NodeID]*Report) {
	next := current.buildSuccessor()
	for i := range next.Members {
		if member := &next.Members[i]; reports[member.ID] != nil && reports[member.ID].AppliedVersion >= member.UnpurgedVersion {
			member.UnpurgedVersion = 0
		}
	}
	if !slices.Equal(next.Members, current.Members) && c.GetPlacement() == current {
		_ = c.commitPlacement(next)
	}
}

// rebuildSilentMembers takes and returns the time at which each silent member is next due.
func (c *Coordinator) rebuildSilentMembers(ctx context.Context, silent []Member, previous map[txn.NodeID]time.Time) map[txn.NodeID]time.Time {
	rebuildAt := map[txn.NodeID]time.Time{}
	for _, member := range silent {
		dueAt, wasSilent := previous[member.ID]
		if !wasSilent {
			dueAt = time.Now().Add(c.RebuildAfter)
		} else if c.RebuildAfter >= 0 && time.Now().After(dueAt) {
			if err := c.ApplyChange(ctx, Change{Leave: member.Name, KeepsAsSpare: true, isRebuild: true}); err != nil {
				c.Logger.Warn("cannot rebuild the virtual nodes of a dead node", "node", member.Name, "error", err)
			} else {
				c.Logger.Warn("rebuilding the virtual nodes of a dead node in its zone", "node", member.Name)
			}
			dueAt = time.Now().Add(rebuildRetryInterval)
		}
		rebuildAt[member.ID] = dueAt
	}
	return rebuildAt
}
