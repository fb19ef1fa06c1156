// Package membership decides which process runs which virtual node, and changes that online.
//
// The virtual nodes are the nodes of package placement. A move starts one with an empty disk in another process of its
// zone, under a new incarnation, so the rest of the system sees a lost disk and recovers from the other two zones.
// A region adds a replica set of three virtual nodes when a zone has more processes than sets, and drains one that has no process to itself.
//
// Each region changes its own Placement by a compare-and-swap in its log. Every process keeps the newest
// Placement of each region that it has heard of in its Directory.
package membership

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/config"
)

// formatVersion is the version of a Placement's JSON, in the log, on disk and on the wire.
const formatVersion = 1

// Member is a process that belongs, or has belonged, to a region.
type Member struct {
	ID          txn.NodeID `json:"id"`
	Name        string     `json:"name"`
	Region      string     `json:"region"`
	Zone        string     `json:"zone"`
	PeerAddress string     `json:"peer_address"`
	// IsRemoved is final. The entry stays, so that neither the ID nor the name is used again.
	IsRemoved bool `json:"removed,omitempty"`
	// UnpurgedVersion is the Placement that last took a virtual node away, until the member has deleted its files.
	UnpurgedVersion uint32 `json:"unpurged_version,omitempty"`
	// KeylessVersion equals UnpurgedVersion if the keys of all those files were destroyed before the move.
	KeylessVersion uint32 `json:"keyless_version,omitempty"`
	// MovedVersion is the Placement that last gave the member a virtual node or took one away.
	MovedVersion uint32 `json:"moved_version,omitempty"`
}

// MemberKey identifies a Member in the cluster. Regions that are cut off from each other may give one ID to two nodes.
type MemberKey struct {
	Region string
	ID     txn.NodeID
}

// GetKey returns the MemberKey of m.
func (m Member) GetKey() MemberKey { return MemberKey{Region: m.Region, ID: m.ID} }

// Assignment puts a virtual node on a Member.
type Assignment struct {
	VirtualNode txn.NodeID `json:"virtual_node"`
	Host        txn.NodeID `json:"host"`
	// Incarnation is the Version of the Placement that made the Assignment.
	Incarnation uint32 `json:"incarnation"`
}

// Placement is the immutable membership of one region. Version 0 follows from the cluster file.
type Placement struct {
	Format  int      `json:"format"`
	Region  string   `json:"region"`
	Version uint32   `json:"version"`
	Members []Member `json:"members"`
	// Assignments starts with the initial virtual nodes. Those of each added replica set follow, by zone.
	Assignments []Assignment `json:"assignments"`
}

// NewMember returns the Member of the node with the given name in cluster.
func NewMember(cluster *config.Cluster, name string) (Member, error) {
	number, err := cluster.FindNode(name)
	if err != nil {
		return Member{}, err
	}
	return convertEntry(cluster, int(number)-1), nil
}

func convertEntry(cluster *config.Cluster, index int) Member {
	node := cluster.Nodes[index]
	return Member{ID: cmp.Or(node.ID, txn.NodeID(index+1)), Name: node.Name, Region: node.Region, Zone: node.Zone, PeerAddress: node.PeerAddress}
}

// buildInitialPlacements returns version 0 of each region.
func buildInitialPlacements(cluster *config.Cluster) []*Placement {
	placements := make([]*Placement, len(cluster.Regions))
	for i, region := range cluster.Regions {
		placements[i] = &Placement{Format: formatVersion, Region: region}
	}
	for i, hostIndex := range cluster.ListInitialHosts() {
		host := convertEntry(cluster, hostIndex)
		p := placements[slices.Index(cluster.Regions, host.Region)]
		if p.Assignments = append(p.Assignments, Assignment{VirtualNode: txn.NodeID(i + 1), Host: host.ID}); i == hostIndex {
			p.Members = append(p.Members, host)
		}
	}
	return placements
}

// FindMember returns the Member with the given ID, or nil.
func (p *Placement) FindMember(id txn.NodeID) *Member {
	return p.selectMember(func(m Member) bool { return m.ID == id })
}

// FindMemberByName returns the Member with the given name, or nil.
func (p *Placement) FindMemberByName(name string) *Member {
	return p.selectMember(func(m Member) bool { return m.Name == name })
}

func (p *Placement) selectMember(matches func(Member) bool) *Member {
	if index := slices.IndexFunc(p.Members, matches); index >= 0 {
		return &p.Members[index]
	}
	return nil
}

// getAssignment returns the Assignment of a virtual node of the region. If that has been dropped, it has no Host.
func (p *Placement) getAssignment(virtualNode txn.NodeID) *Assignment {
	if index := slices.IndexFunc(p.Assignments, func(a Assignment) bool { return a.VirtualNode == virtualNode }); index >= 0 {
		return &p.Assignments[index]
	}
	return &Assignment{VirtualNode: virtualNode}
}

func (p *Placement) listHosts(assignments []Assignment) (hosts []Member) {
	for _, a := range assignments {
		hosts = append(hosts, *p.FindMember(a.Host))
	}
	return hosts
}

// ListAssignments returns the virtual nodes of host, oldest first. The first one runs its gateway, and
// leaves only together with all others.
func (p *Placement) ListAssignments(host txn.NodeID) []Assignment {
	hosted := slices.DeleteFunc(slices.Clone(p.Assignments), func(a Assignment) bool { return a.Host != host })
	slices.SortStableFunc(hosted, func(a, b Assignment) int { return cmp.Compare(a.Incarnation, b.Incarnation) })
	return hosted
}

// ListRetiredMembers returns the members that may still have files of a virtual node that has left.
func (p *Placement) ListRetiredMembers() []Member {
	return slices.DeleteFunc(slices.Clone(p.Members), func(m Member) bool { return m.UnpurgedVersion == 0 })
}

// DescribeOldFiles returns the effect of the files of a member of ListRetiredMembers.
func (m Member) DescribeOldFiles() string {
	if m.KeylessVersion == m.UnpurgedVersion {
		return "have the keys of other nodes, and hold back every purge while one of those is absent"
	}
	return "hold back every purge of its region"
}

// ListUnpurgedNodes returns the members that may still have readable personal values of a virtual node that has left.
func (p *Placement) ListUnpurgedNodes() (names []string) {
	for _, member := range p.ListRetiredMembers() {
		if member.KeylessVersion != member.UnpurgedVersion {
			names = append(names, member.Name)
		}
	}
	return names
}

// validate checks that p has the virtual nodes of initial and of whole added replica sets, each on a member of the same region and zone.
// That keeps personal values in their home, and the replicas of a log in three zones.
func (p *Placement) validate(topology *placement.Topology, initial *Placement) error {
	if p.Format != formatVersion {
		return fmt.Errorf("the placement of region %q has format version %d, and this release reads version %d", p.Region, p.Format, formatVersion)
	}
	if len(p.Assignments) < len(initial.Assignments) || len(p.Assignments)%placement.ZonesPerRegion != 0 || p.getZoneSize() > topology.GetMaxZoneSize(initial.getRegion(topology)) {
		return fmt.Errorf("the placement of region %q has %d virtual nodes, and the cluster file gives %d", p.Region, len(p.Assignments), len(initial.Assignments))
	}
	for i, a := range p.Assignments {
		expected := initial.getExpectedNode(topology, i)
		host, zone := p.FindMember(a.Host), initial.getZoneName(topology, topology.GetLocation(expected).Zone)
		if a.VirtualNode != expected || host == nil || host.IsRemoved || host.Region != initial.Region || host.Zone != zone {
			return fmt.Errorf("the placement of region %q does not put virtual node %d on a member of zone %q", p.Region, expected, zone)
		}
	}
	for i, member := range p.Members {
		if first := p.FindMember(member.ID); first != &p.Members[i] || member.Region != p.Region {
			return fmt.Errorf("the placement of region %q has node %s of region %q with id %d, expected its own region and an unused id", p.Region, member.Name, member.Region, member.ID)
		}
	}
	return nil
}
