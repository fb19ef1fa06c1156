package membership

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// probeTimeout lets a probe end before the exchange that asked for it.
const probeTimeout = exchangeTimeout - time.Second

// checkDead fails unless the other nodes cannot reach member either, since the link from this one may be all that has failed.
// The hosts of its other replicas must confirm that, and no node of its zone may contradict it.
func (c *Coordinator) checkDead(ctx context.Context, current *Placement, member *Member) error {
	witnesses := current.listZoneMembers(member)
	for _, a := range current.ListAssignments(member.ID) {
		for _, replica := range c.Topology.ListBucketReplicas(a.VirtualNode) {
			if host := c.Directory.GetHost(replica); host.ID != c.Self.ID && !slices.Contains(witnesses, host) {
				witnesses = append(witnesses, host)
			}
		}
	}
	replies := c.collectReplies(ctx, witnesses, exchangeRequest{Probe: member.ID})
	for _, witness := range witnesses {
		switch reply := replies[witness.ID]; {
		case reply != nil && reply.IsProbeAnswered:
			return fmt.Errorf("node %s still answers %s, so it is not dead", member.Name, witness.Name)
		case reply == nil && witness.Zone != member.Zone:
			return fmt.Errorf("%w: node %s does not answer, so it cannot confirm that %s is dead", ErrRetryable, witness.Name, member.Name)
		}
	}
	return nil
}

// probeMember reports whether the member of this region with the given ID answers.
func (c *Coordinator) probeMember(id txn.NodeID) bool {
	ctx, cancel := context.WithTimeout(context.Background(), probeTimeout)
	defer cancel()
	member, isKnown := c.Directory.FindMember(MemberKey{Region: c.Self.Region, ID: id})
	return isKnown && c.exchange(ctx, member, exchangeRequest{}) != nil
}
