package clusterid

import (
	"errors"
	"fmt"
	"strings"
	"syscall"
)

// findProblem returns nil if the process has an ID, and no peer has another layout or the ID of another cluster.
func (s *survey) findProblem() error {
	details := s.describeOtherLayouts()
	for _, group := range s.groupUnrelatedPeers() {
		details = append(details, group.String())
	}
	if !s.own.IsProvisional {
		if details == nil {
			return nil
		}
		return fmt.Errorf("this node has cluster ID %s; %s", s.own.ID, strings.Join(details, "; "))
	}
	if silent := s.listSilentPeers(); len(silent) > 0 {
		details = append(details, "no usable answer from "+joinNames(silent))
	}
	for _, peer := range s.peers {
		// A peer that is down, as most are at a first start, needs no explanation.
		if err := s.callErrors[peer.GetKey()]; err != nil && !errors.Is(err, syscall.ECONNREFUSED) {
			details = append(details, fmt.Sprintf("the call to %s failed: %v", peer.Name, err))
		}
	}
	const summary = "this node has no cluster ID yet: it needs a quorum of nodes with one ID, or all nodes on empty data directories"
	return errors.New(strings.Join(append([]string{summary}, details...), "; "))
}

func (g holderGroup) String() string {
	return fmt.Sprintf("the cluster ID of %s is %s", joinNames(g.peers), g.record.ID)
}

func joinNames(peers []Peer) string {
	names := make([]string, len(peers))
	for i, peer := range peers {
		names[i] = peer.Name
	}
	return strings.Join(names, ", ")
}
