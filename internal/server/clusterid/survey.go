package clusterid

import (
	"bytes"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/net/transport"
	"github.com/domicile-db/domicile/internal/server/membership"
)

// creatorNode is the only process that creates the ID of a new cluster.
const creatorNode txn.NodeID = 1

// Peer is another node of the cluster file.
type Peer struct {
	membership.Member
	// IsInitial is set for the nodes that the first start of the cluster needs.
	IsInitial bool
}

// answer is the record of a peer.
type answer struct {
	record
	// isRelated is set if the peer has had this process's ID, or shares its history.
	isRelated   bool
	generations membership.Generations
}

// request is what a caller tells a process.
type request struct {
	Generations membership.Generations `json:"generations,omitempty"`
}

// reply is what a process tells a caller.
type reply struct {
	record
	Layout      string                 `json:"layout"`
	Generations membership.Generations `json:"generations,omitempty"`
}

// survey decides the ID of one process from the answers of its peers. It is a state machine.
type survey struct {
	self   membership.Member
	peers  []Peer
	own    record
	layout string
	// Each peer whose last call succeeded is in answers if it has layout, and otherwise in otherLayouts.
	answers      map[membership.MemberKey]answer
	otherLayouts map[membership.MemberKey]string
	// callErrors holds the error of the last call to each peer.
	callErrors map[membership.MemberKey]error
	// allowsRegionalQuorum is set once the peers have had time to contradict such a quorum.
	allowsRegionalQuorum bool

	generations membership.GenerationState
	// abandoningGeneration is that of a recovery which has continued without this disk, or 0.
	abandoningGeneration membership.Generation
	// hasData is Config.HasData.
	hasData func() bool
}

func newSurvey(self membership.Member, peers []Peer, own record, layout string) survey {
	return survey{self: self, peers: peers, own: own, layout: layout, answers: map[membership.MemberKey]answer{}, otherLayouts: map[membership.MemberKey]string{}, callErrors: map[membership.MemberKey]error{}}
}

// holderGroup is the peers that have one ID.
type holderGroup struct {
	record record
	peers  []Peer
}

// buildReply returns s.own, without the lists that a caller with the same ID does not need.
func (s *survey) buildReply(callerID transport.ClusterID) *reply {
	if callerID == s.own.ID {
		return &reply{record{ID: callerID}, s.layout, s.generations.Current}
	}
	return &reply{s.own, s.layout, s.generations.Current}
}

// storeReply records what peer answered to a call with callerID. received is nil if the call failed.
func (s *survey) storeReply(peer membership.MemberKey, callerID transport.ClusterID, received *reply) {
	delete(s.answers, peer)
	delete(s.otherLayouts, peer)
	switch {
	case received == nil:
	case received.Layout == s.layout:
		s.answers[peer] = answer{record: received.record, isRelated: received.ID == callerID, generations: received.Generations}
	default:
		s.otherLayouts[peer] = received.Layout
	}
}

// updateRecord advances s.own as far as the answers allow. The caller stores it before it tells any peer.
func (s *survey) updateRecord() {
	if s.own.IsProvisional {
		first := s.chooseFirstRecord()
		s.mergeAnsweredGenerations(first.ID)
		s.own = first
	}
	for s.mergeRelatedAnswer() {
	}
	s.mergeAnsweredGenerations(s.own.ID)
}

// mergeAnsweredGenerations takes the generations of the peers that have answered with id.
func (s *survey) mergeAnsweredGenerations(id transport.ClusterID) {
	for _, a := range s.answers {
		if a.ID == id {
			s.mergeGenerations(membership.GenerationState{Current: a.generations})
		}
	}
}

// chooseFirstRecord returns the record of an empty disk, which is s.own while it has to wait.
func (s *survey) chooseFirstRecord() record {
	groups := s.groupUnrelatedPeers()
	for _, group := range groups {
		isRegionalQuorum := s.allowsRegionalQuorum && len(groups) == 1 && s.countOwnZones(group.peers) > 1
		if slices.Contains(group.record.InitialDisks, s.own.ID) || s.isMajority(group.peers) || isRegionalQuorum {
			return group.record
		}
	}
	if s.self.ID != creatorNode || len(groups) > 0 || slices.ContainsFunc(s.listSilentPeers(), func(p Peer) bool { return p.IsInitial }) {
		return s.own
	}
	created := newRecord(nil)
	created.IsProvisional, created.InitialVersion = false, clusterversion.Max
	for _, a := range s.answers {
		created.InitialDisks = append(created.InitialDisks, a.ID)
	}
	return created
}

// mergeRelatedAnswer takes the fingerprints of one more peer that shares this disk's history, and its ID if
// that is lower. It returns false if there is no such peer.
func (s *survey) mergeRelatedAnswer() bool {
	for id, a := range s.answers {
		if a.isRelated || !s.own.sharesHistory(a.record) {
			continue
		}
		s.answers[id] = answer{record: a.record, isRelated: true, generations: a.generations}
		s.own.Fingerprints = mergeFingerprints(s.own.Fingerprints, a.Fingerprints)
		if bytes.Compare(a.ID[:], s.own.ID[:]) < 0 {
			s.own.ID = a.ID
		}
		return true
	}
	return false
}

// findForeignMajority returns the peers that prove this disk to be of another cluster, or nil.
func (s *survey) findForeignMajority() *holderGroup {
	// A silent node of this region may share history with both this disk and the majority.
	mayFindHistory := len(s.own.Fingerprints) > 0 && s.countOwnZones(s.listSilentPeers()) > 0
	for _, group := range s.groupUnrelatedPeers() {
		if s.isMajority(group.peers) && (!mayFindHistory || len(group.record.Fingerprints) == 0) {
			return &group
		}
	}
	return nil
}

// groupUnrelatedPeers returns the peers that belong to another cluster than s.own, ordered by ID.
func (s *survey) groupUnrelatedPeers() []holderGroup {
	groups := map[transport.ClusterID]holderGroup{}
	for _, peer := range s.peers {
		if a, hasAnswered := s.answers[peer.GetKey()]; hasAnswered && !a.IsProvisional && !a.isRelated && a.ID != s.own.ID {
			groups[a.ID] = holderGroup{record: a.record, peers: append(groups[a.ID].peers, peer)}
		}
	}
	return slices.SortedFunc(maps.Values(groups), func(a, b holderGroup) int { return bytes.Compare(a.record.ID[:], b.record.ID[:]) })
}

// listSilentPeers includes the peers that have another layout.
func (s *survey) listSilentPeers() []Peer {
	return slices.DeleteFunc(slices.Clone(s.peers), func(p Peer) bool {
		_, hasAnswered := s.answers[p.GetKey()]
		return hasAnswered
	})
}

func (s *survey) hasOwnID(peer Peer) bool { return s.answers[peer.GetKey()].ID == s.own.ID }

func (s *survey) isMajority(peers []Peer) bool { return 2*len(peers) > len(s.peers)+1 }

// countOwnZones returns the number of zones of this process's region that have one of peers.
func (s *survey) countOwnZones(peers []Peer) int {
	zones := map[string]bool{}
	for _, peer := range peers {
		if peer.Region == s.self.Region {
			zones[peer.Zone] = true
		}
	}
	return len(zones)
}
