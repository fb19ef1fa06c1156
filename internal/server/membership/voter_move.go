package membership

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// With five regions or more, each has one voter of the global log and of home world, and no region's
// compare-and-swap orders their moves. So a region first commits Placement.IsMovingVoter, and then exchanges
// placements with a quorum of the voters. Two such quorums share a voter, which stores the first
// announcement before it answers the second. One of the two regions therefore sees the other's
// announcement and withdraws, or sees its move and does not count the new incarnation.

const (
	// announcementLifetime is when an announcement counts as abandoned. Withdrawing one is always safe.
	announcementLifetime = 15 * time.Second
	// maxWithdrawalBackoff separates the next attempts of regions that have seen each other's announcements.
	maxWithdrawalBackoff = time.Second
)

// listPeerVoters returns the other voters of each cross-region log in which virtualNode is the only voter of its region.
func (c *Coordinator) listPeerVoters(virtualNode txn.NodeID) (groups [][]txn.NodeID) {
	for _, stream := range []txn.Stream{{Home: c.Topology.GetWorld()}, txn.GlobalStream} {
		voters := c.Topology.ListSequencers(stream)
		if index := slices.Index(voters, virtualNode); index >= 0 && !slices.Contains(voters, c.Topology.ListBucketReplicas(virtualNode)[0]) {
			groups = append(groups, slices.Concat(voters[:index], voters[index+1:]))
		}
	}
	return groups
}

// checkVoterMove fails unless the cross-region logs keep a quorum without virtualNode, and no other region is moving a voter.
func (c *Coordinator) checkVoterMove(ctx context.Context, virtualNode txn.NodeID) error {
	for _, peers := range c.listPeerVoters(virtualNode) {
		current, err := c.requireComplete(ctx, peers, (len(peers)+1)/2+1)
		if err == nil {
			err = c.checkNoOtherAnnouncement(current)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// announceVoterMove returns the successor of current that announces moves, which may then be committed on top of it.
func (c *Coordinator) announceVoterMove(ctx context.Context, current *Placement, moves []Assignment) (*Placement, error) {
	announced := current.buildSuccessor()
	announced.IsMovingVoter = true
	if err := c.commitPlacement(announced); err != nil {
		return nil, err
	}
	err := c.checkRedundancy(ctx, moves)
	if err == nil {
		return announced, nil
	}
	// If this fails, expireAnnouncement repeats it.
	_ = c.commitPlacement(announced.buildSuccessor())
	// This tells the voters. If only the next attempt did, a region that waits for it would collide with that attempt.
	_ = c.checkRedundancy(ctx, moves)
	time.Sleep(rand.N(maxWithdrawalBackoff))
	return nil, err
}

// checkNoOtherAnnouncement fails if another region of current is about to move a voter.
func (c *Coordinator) checkNoOtherAnnouncement(current *view) error {
	for _, p := range current.placements {
		if p.IsMovingVoter && p.Region != c.Self.Region {
			return fmt.Errorf("%w: region %s is moving its voter of a cross-region log", ErrRetryable, p.Region)
		}
	}
	return nil
}

// observedAnnouncement is when this process first saw the announcement in a placement version.
type observedAnnouncement struct {
	version uint32
	seenAt  time.Time
}

// expireAnnouncement withdraws an announcement whose coordinator has failed. The next call repeats a failure.
func (c *Coordinator) expireAnnouncement(now time.Time, observed *observedAnnouncement) {
	switch current := c.GetPlacement(); {
	case !current.IsMovingVoter:
	case observed.version != current.Version:
		*observed = observedAnnouncement{version: current.Version, seenAt: now}
	case now.Sub(observed.seenAt) >= announcementLifetime:
		_ = c.commitPlacement(current.buildSuccessor())
	}
}
