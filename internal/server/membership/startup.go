package membership

import (
	"context"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// startupSurveyTimeout bounds the search for evidence of a missed move. Its end proves nothing.
const startupSurveyTimeout = time.Second

// VerifyDirectory returns once the process may start its virtual nodes, or ctx has ended. An empty or old
// disk may lack a move. Its log replicas do not rely on this check: they vote only if their mark has no later
// move, or once their peers have replied, which sends them the move. This check covers a region in which
// those peers have forgotten the move too, if another region is reachable.
func (c *Coordinator) VerifyDirectory(ctx context.Context) error {
	if c.Directory.isCorrupt.Load() {
		return c.recoverDirectory(ctx)
	}
	if c.surveyPlacements(ctx); c.Directory.hasMissedMove() {
		c.Logger.Warn("another region knows of a move that the stored placement lacks; this node starts once a node of its own region has sent it",
			"stored_version", c.GetPlacement().Version, "expected_version", c.Directory.foreignCopy.Load().Version)
	}
	for ; c.Directory.hasMissedMove() && ctx.Err() == nil; time.Sleep(clientPollInterval) {
		c.collectReports(ctx, c.listKnownMembers(), nil)
	}
	return nil
}

// surveyPlacements exchanges placements until the hosts of the other replicas and one node of another
// region have answered, every exchange has ended, or startupSurveyTimeout has passed.
func (c *Coordinator) surveyPlacements(ctx context.Context) {
	ctx, cancel := context.WithTimeout(ctx, startupSurveyTimeout)
	defer cancel()
	members, awaitedHosts, isWitnessAwaited := c.listKnownMembers(), map[MemberKey]bool{}, false
	for _, a := range c.GetPlacement().ListAssignments(c.Self.ID) {
		for _, replica := range c.Topology.ListBucketReplicas(a.VirtualNode) {
			awaitedHosts[c.Directory.GetHost(replica).GetKey()] = true
		}
	}
	for region := range c.Topology.GetRegions().Without(c.Region).All() {
		for _, witness := range c.Topology.ListReplicas(region, txn.GlobalStream) {
			members, isWitnessAwaited = append(members, c.Directory.GetHost(witness)), true
		}
	}
	// Each exchange sends its member if that has answered, and otherwise nil.
	answers := make(chan *Member, len(members))
	for _, member := range members {
		go func() {
			if c.exchange(ctx, member, exchangeRequest{}) != nil {
				answers <- &member
			} else {
				answers <- nil
			}
		}()
	}
	for range members {
		if member := <-answers; member != nil {
			delete(awaitedHosts, member.GetKey())
			isWitnessAwaited = isWitnessAwaited && member.Region == c.Self.Region
		}
		if len(awaitedHosts) == 0 && !isWitnessAwaited {
			cancel()
		}
	}
}

// recoverDirectory returns once a Directory whose file was corrupt has heard from both other zones, or
// ctx has ended. One of them knows of every incarnation that has voted.
func (c *Coordinator) recoverDirectory(ctx context.Context) error {
	c.Logger.Error("the stored placement is corrupt; this node starts once both other zones have answered", "file", c.Directory.path)
	for answeredZones := map[string]bool{c.Self.Zone: true}; len(answeredZones) < placement.ZonesPerRegion; time.Sleep(clientPollInterval) {
		if ctx.Err() != nil {
			return nil //nolint:nilerr // The node is stopping.
		}
		members := slices.DeleteFunc(c.listKnownMembers(), func(m Member) bool { return answeredZones[m.Zone] })
		reports := c.collectReports(ctx, members, nil)
		for _, member := range members {
			if reports[member.ID] != nil && len(reports[member.ID].Running) > 0 {
				answeredZones[member.Zone] = true
			}
		}
	}
	return c.Directory.replaceCorruptFile()
}
