package clusterid

import (
	"crypto/sha256"
	"errors"
	"fmt"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// ErrOtherLayout reports that a majority of the nodes has another Config.Layout than this one.
var ErrOtherLayout = errors.New("the cluster file has another layout than the cluster")

// deriveConnectionID returns the ID that connections carry. It covers layout, because processes with different
// layouts give different meanings to the same home, partition or node number.
func deriveConnectionID(id transport.ClusterID, layout string, generations membership.Generations) transport.ClusterID {
	input := append(id[:], layout...)
	for _, region := range slices.Sorted(maps.Keys(generations)) {
		input = fmt.Appendf(input, "\n%s %d", region, generations[region])
	}
	hash := sha256.Sum256(input)
	return transport.ClusterID(hash[:])
}

// groupPeersByOtherLayout returns the peers that have answered with another layout than s.layout.
func (s *survey) groupPeersByOtherLayout() map[string][]Peer {
	groups := map[string][]Peer{}
	for _, peer := range s.peers {
		if layout, differs := s.otherLayouts[peer.GetKey()]; differs {
			groups[layout] = append(groups[layout], peer)
		}
	}
	return groups
}

// describeOtherLayouts returns one description for each layout of a peer that differs from s.layout.
func (s *survey) describeOtherLayouts() (descriptions []string) {
	groups := s.groupPeersByOtherLayout()
	for _, layout := range slices.Sorted(maps.Keys(groups)) {
		descriptions = append(descriptions, s.describeOtherLayout(layout, groups[layout]))
	}
	return descriptions
}

func (s *survey) describeOtherLayout(layout string, peers []Peer) string {
	return fmt.Sprintf("the layout of this node is (%s), and that of %s is (%s)", s.layout, joinNames(peers), layout)
}

// checkLayout returns ErrOtherLayout if a majority of the nodes has one other layout.
func (s *survey) checkLayout() error {
	for layout, peers := range s.groupPeersByOtherLayout() {
		if s.isMajority(peers) {
			return fmt.Errorf("%w: %s; give regions, partitions_per_home, virtual_nodes_per_zone and the nodes without an id the values and the order "+
				"of the cluster's first start, and empty the data directory again if it was empty", ErrOtherLayout, s.describeOtherLayout(layout, peers))
		}
	}
	return nil
}
