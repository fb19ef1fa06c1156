package membership

import (
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

// Change is a request to alter the Placement of one region. Repeating it has no further effect.
// With both Join and Leave, the joining node takes all virtual nodes of the leaving one.
type Change struct {
	// Join makes a running process a member, which takes its share of the zone's virtual nodes. If that is none, the region adds a replica set.
	Join *Member `json:"join,omitempty"`
	// IsSpare makes Join take none.
	IsSpare bool `json:"spare,omitempty"`
	// Leave names a member whose virtual nodes move to the rest of its zone, and which is removed.
	Leave string `json:"leave,omitempty"`
	// IsDiskDestroyed declares that the files of Leave no longer exist, so erasures do not wait for it.
	IsDiskDestroyed bool `json:"disk_destroyed,omitempty"`
	// KeepsAsSpare leaves Leave a member.
	KeepsAsSpare bool `json:"keep,omitempty"`
	// isRebuild refuses the change if Leave answers.
	isRebuild bool
}

// buildSuccessor returns a copy of p with the next version.
func (p *Placement) buildSuccessor() *Placement {
	next := *p
	next.Version, next.Members, next.Assignments = p.Version+1, slices.Clone(p.Members), slices.Clone(p.Assignments)
	return &next
}

// planChange returns the Placement after change, or nil if that equals p. Only members for which
// isReachable is true are given virtual nodes.
func (p *Placement) planChange(topology *placement.Topology, change Change, isReachable func(Member) bool) (*Placement, error) {
	next := p.buildSuccessor()
	var err error
	if change.Join != nil {
		err = next.admitMember(*change.Join, isReachable)
	}
	switch {
	case err != nil:
	case change.Leave != "":
		err = next.evacuateMember(change, isReachable)
	case change.Join == nil:
		err = errors.New("the change names no node")
	case !change.IsSpare:
		if next.fillMember(change.Join.ID); !next.hasVirtualNodes(*change.Join) {
			err = next.addReplicaSet(topology, func(m Member) bool { return m.ID == change.Join.ID || p.hasVirtualNodes(m) && isReachable(m) })
		}
	}
	if err != nil || slices.Equal(next.Members, p.Members) && slices.Equal(next.Assignments, p.Assignments) {
		return nil, err
	}
	return next, nil
}

func (p *Placement) admitMember(joining Member, isReachable func(Member) bool) error {
	joining.IsRemoved, joining.UnpurgedVersion, joining.KeylessVersion, joining.MovedVersion = false, 0, 0, 0
	known := p.selectMember(func(m Member) bool { return m.ID == joining.ID || m.Name == joining.Name })
	switch {
	case config.ValidateName(joining.Name) != nil || joining.ID == 0:
		return fmt.Errorf("the joining node has name %q and id %d, expected a valid name and a positive id", joining.Name, joining.ID)
	case joining.Region != p.Region || p.selectMember(func(m Member) bool { return m.Zone == joining.Zone }) == nil:
		return fmt.Errorf("node %s is in zone %q of region %q, which is not a zone of region %q", joining.Name, joining.Zone, joining.Region, p.Region)
	case known != nil && (known.ID != joining.ID || known.Name != joining.Name || known.Zone != joining.Zone || known.IsRemoved):
		return fmt.Errorf("name %s with id %d has been used in zone %s: give the new node another name and id", known.Name, known.ID, known.Zone)
	case !isReachable(joining):
		return fmt.Errorf("%w: node %s does not answer at %s; start it", ErrRetryable, joining.Name, joining.PeerAddress)
	case known == nil:
		p.Members = append(p.Members, joining)
	default:
		known.PeerAddress = joining.PeerAddress
	}
	return nil
}

// listZoneMembers returns the other members of the zone of member that are not removed.
func (p *Placement) listZoneMembers(member *Member) []Member {
	return slices.DeleteFunc(slices.Clone(p.Members), func(m Member) bool { return m.IsRemoved || m.Zone != member.Zone || m.ID == member.ID })
}

func (p *Placement) hasVirtualNodes(member Member) bool { return len(p.ListAssignments(member.ID)) > 0 }

func (p *Placement) compareLoads(a, b Member) int {
	return len(p.ListAssignments(a.ID)) - len(p.ListAssignments(b.ID))
}

// fillMember moves virtual nodes to host for as long as another member of its zone has two more.
func (p *Placement) fillMember(host txn.NodeID) {
	member := p.FindMember(host)
	for donors := p.listZoneMembers(member); len(donors) > 0; {
		donor := slices.MaxFunc(donors, p.compareLoads)
		if p.compareLoads(donor, *member) < 2 {
			return
		}
		hosted := p.ListAssignments(donor.ID)
		p.moveVirtualNode(hosted[len(hosted)-1].VirtualNode, host)
	}
}

func (p *Placement) evacuateMember(change Change, isReachable func(Member) bool) error {
	leaving := p.FindMemberByName(change.Leave)
	if leaving == nil {
		return fmt.Errorf("region %s has no member named %q", p.Region, change.Leave)
	}
	targets := slices.DeleteFunc(p.listZoneMembers(leaving), func(m Member) bool {
		return change.Join != nil && m.ID != change.Join.ID || !isReachable(m)
	})
	hosted := p.ListAssignments(leaving.ID)
	switch {
	case len(targets) == 0 && change.Join != nil:
		return newReplacementError(leaving)
	case len(targets) == 0 && len(hosted) > 0:
		return fmt.Errorf("no other node of zone %s answers, so none can take the virtual nodes of %s", leaving.Zone, leaving.Name)
	case (change.IsDiskDestroyed || change.isRebuild) && isReachable(*leaving):
		return fmt.Errorf("node %s still answers, so it is not dead and its disk is not destroyed", leaving.Name)
	}
	for _, a := range hosted {
		p.moveVirtualNode(a.VirtualNode, slices.MinFunc(targets, p.compareLoads).ID)
	}
	if leaving.IsRemoved = leaving.IsRemoved || !change.KeepsAsSpare; change.IsDiskDestroyed {
		leaving.UnpurgedVersion = 0
	}
	return nil
}

func newReplacementError(leaving *Member) error {
	return fmt.Errorf("node %s must be replaced by another node of zone %s", leaving.Name, leaving.Zone)
}

func (p *Placement) moveVirtualNode(virtualNode, host txn.NodeID) {
	a := p.getAssignment(virtualNode)
	previous := p.FindMember(a.Host)
	previous.UnpurgedVersion, previous.MovedVersion, p.FindMember(host).MovedVersion = p.Version, p.Version, p.Version
	a.Host, a.Incarnation = host, p.Version
}

// listMoves returns the Assignments of p that next replaces.
func (p *Placement) listMoves(next *Placement) []Assignment {
	return slices.DeleteFunc(slices.Clone(p.Assignments), func(a Assignment) bool { return a == *next.getAssignment(a.VirtualNode) })
}
