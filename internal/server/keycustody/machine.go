// Package keycustody stores the key of a node's personal files on other nodes, and destroys it if the node stays absent.
//
// The node is the key's owner, and has it only in memory. The key's holders are the owner's two siblings, which
// replicate its buckets and logs in the other zones, and one node in each zone of the next region. Every node is an owner
// and a holder. A timeout decides only when the siblings try to destroy a key, and never whether that is safe.
// journal/key-custody.md has the reason for each rule, and models/key_custody checks them.
package keycustody

import (
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/purge"
)

const (
	// requestInterval is the time between two requests to one holder.
	requestInterval = 250 * time.Millisecond
	// replyLifetime is the time after a request for which its reply describes the holder.
	replyLifetime = 3 * time.Second
)

// Replica is a node's copy of the personal values of its home.
type Replica interface {
	// IsFollowingLog reports whether the node is receiving the commits of its home, and so its erasures.
	IsFollowingLog() bool
	// IsDiskStalled reports whether a write to the node's files has made no progress for a long time, while both siblings have.
	IsDiskStalled() bool
	// HasPurged reports whether the node follows its home's log, and this process has purged what earlier ones have left.
	HasPurged() bool
	// FindBarrier returns a seal that covers every batch that the home has committed or this node has appended. It returns
	// the zero Seal if that is unknown.
	FindBarrier() txn.Seal
	// HasAllValues reports whether the node durably stores every live value of its buckets and logs through a seal above barrier.
	HasAllValues(barrier txn.Seal) bool
	// HasReadAllValues reports whether the node has read all its stored values without an error, after the first call with since or a
	// later time. Otherwise it starts to.
	HasReadAllValues(since time.Duration) bool
	// StartDamageRepair makes the node stop serving until it has repaired the damage that those reads have found, if any.
	StartDamageRepair()
}

// Config is what an Agent needs from its virtual node.
type Config struct {
	Self txn.NodeID
	// Topology must have several regions.
	Topology  *placement.Topology
	Directory string
	Deadline  purge.Deadline
	Replica   Replica
	// HasRetiredFiles reports whether a process of the region may still have the key file of a virtual node that has moved away.
	HasRetiredFiles func() bool
	// DiscardPersonalFiles durably deletes the files of a destroyed key. It is called only before Agent.HasKey is closed.
	DiscardPersonalFiles func() error
	GetNodeName          func(txn.NodeID) string
	GetClusterVersion    func() clusterversion.Version
	Logger               *slog.Logger
}

// listHolders returns the siblings of owner, and then its foreign holders. Those are initial nodes, so they stay the same while either region changes its size.
func listHolders(topology *placement.Topology, owner txn.NodeID) []txn.NodeID {
	location, holders := topology.GetLocation(owner), topology.ListBucketReplicas(owner)
	nextRegion := (location.Region + 1) % txn.Home(topology.GetRegions().Count())
	for zone := range placement.ZonesPerRegion {
		nodes := topology.ListInitialZoneNodes(nextRegion, zone)
		holders = append(holders, nodes[location.Index%len(nodes)])
	}
	return holders
}

// machine is the protocol of one node, without goroutines, a clock or I/O. Its caller must call storeState
// before it sends outbox or acts on isBlocked.
type machine struct {
	*Config
	random *rand.Rand
	nonce  uint64
	// startedAt is the first value of now.
	now, startedAt time.Duration

	file    keyFile
	isDirty bool
	outbox  []message.Message

	ownership
	// custodies has one element for each node whose key this one holds.
	custodies []*custody
	// foreignNodeCount is the size of the previous region that custodies reflects.
	foreignNodeCount int
}

func newMachine(now time.Duration, config *Config, file keyFile, random *rand.Rand) *machine {
	m := &machine{Config: config, random: random, nonce: random.Uint64(), now: now, startedAt: now, file: file, isDirty: true}
	m.updateCustodies()
	m.startOwnership()
	return m
}

// updateCustodies follows the replica sets that this region and the previous one add and drop.
func (m *machine) updateCustodies() {
	regionCount := txn.Home(m.Topology.GetRegions().Count())
	foreignNodes := m.Topology.ListRegionNodes((m.Topology.GetLocation(m.Self).Region + regionCount - 1) % regionCount)
	if len(foreignNodes) == m.foreignNodeCount {
		return
	}
	m.foreignNodeCount = len(foreignNodes)
	m.custodies = slices.DeleteFunc(m.custodies, func(c *custody) bool { return !c.isSibling && !slices.Contains(foreignNodes, c.owner) })
	for _, id := range slices.Sorted(slices.Values(append(foreignNodes, m.Topology.ListBucketReplicas(m.Self)...))) {
		if holders := listHolders(m.Topology, id); slices.Contains(holders, m.Self) && m.findCustody(id) == nil {
			m.custodies = append(m.custodies, m.newCustody(id, holders))
		}
	}
}

// peer is what this node knows of one holder of one key.
type peer struct {
	id        txn.NodeID
	isSibling bool
	// reply answers the newest request, or is nil.
	reply         *reply
	nextRequestAt time.Duration
	// answeredFence is request.AnsweredFence.
	answeredFence uint64
	// suspectsUntil is in the future while this sibling keeps asking about the owner.
	suspectsUntil time.Duration
}

func (m *machine) listPeers(owner txn.NodeID, holders []txn.NodeID) (peers []*peer) {
	for _, id := range holders {
		if id != m.Self {
			peers = append(peers, &peer{id: id, isSibling: m.areSiblings(owner, id)})
		}
	}
	return peers
}

func (m *machine) areSiblings(a, b txn.NodeID) bool {
	return slices.Contains(m.Topology.ListBucketReplicas(a), b)
}

func findPeer(peers []*peer, id txn.NodeID) *peer {
	if index := slices.IndexFunc(peers, func(p *peer) bool { return p.id == id }); index >= 0 {
		return peers[index]
	}
	return nil
}

// haveAllReplied reports whether each of peers has a recent reply that satisfies isExpected.
func (m *machine) haveAllReplied(peers []*peer, isExpected func(*reply) bool) bool {
	return !slices.ContainsFunc(peers, func(p *peer) bool { return !m.isRecent(p.reply) || !isExpected(p.reply) })
}

func (m *machine) isRecent(r *reply) bool { return r != nil && m.now-r.SentAt < replyLifetime }

func (m *machine) queueMessage(to txn.NodeID, kind message.Kind, payload any) {
	encoded, _ := json.Marshal(payload) // request and reply have no field that can fail
	m.outbox = append(m.outbox, message.Message{To: to, Kind: kind, Public: encoded})
}

func (m *machine) queueRequestIfDue(p *peer, r request) {
	if m.now >= p.nextRequestAt {
		r.Nonce, r.SentAt, p.nextRequestAt = m.nonce, m.now, m.now+requestInterval
		m.queueMessage(p.id, message.KeyRequest, r)
	}
}

// advanceTime takes the steps that are due at now.
func (m *machine) advanceTime(now time.Duration, hasPlainFiles bool) {
	m.now = now
	m.updateCustodies()
	m.advanceOwnership(hasPlainFiles)
	for _, c := range m.custodies {
		if c.isSibling {
			m.advanceDestruction(c)
		} else {
			m.restoreRecord(c)
		}
		m.sendRetainedKeys(c)
	}
}

// receiveMessage returns an error if received is invalid and was ignored.
func (m *machine) receiveMessage(now time.Duration, received message.Message) error {
	m.now = now
	m.updateCustodies()
	if received.Kind == message.KeyRequest {
		var r request
		if err := json.Unmarshal(received.Public, &r); err != nil {
			return err
		}
		return m.answerRequest(received.From, &r)
	}
	var r reply
	if err := json.Unmarshal(received.Public, &r); err != nil || r.Nonce != m.nonce {
		return err
	}
	var p *peer
	if c := m.findCustody(r.Owner); c != nil {
		p = findPeer(c.peers, received.From)
	} else if r.Owner == m.Self {
		p = findPeer(m.holders, received.From)
	}
	switch {
	case p == nil:
		return fmt.Errorf("node %d holds no key of node %d", received.From, r.Owner)
	case p.reply != nil && r.SentAt < p.reply.SentAt:
	case r.Owner == m.Self:
		m.receiveOwnReply(p, &r)
	default:
		p.reply = &r
	}
	return nil
}

// isBlocked reports whether node is a sibling, and one of the two nodes has not admitted the other.
func (m *machine) isBlocked(node txn.NodeID) bool {
	p := findPeer(m.holders, node)
	return p != nil && p.isSibling && (p.reply == nil || !p.reply.AdmitsSender || m.findCustody(node).fence != 0)
}

// storeState passes the file to save if it has changed, and replaces a destroyed key.
func (m *machine) storeState(save func(keyFile) error) error {
	m.updateSilences()
	for m.isDirty {
		if err := save(m.file); err != nil {
			return err
		}
		if m.isDirty = false; m.file.Own.IsDestroyed {
			m.Logger.Warn("the key of this node was destroyed while it was absent, so it deletes its personal files and copies them from another zone", "key_id", m.file.Own.ID)
			if err := m.DiscardPersonalFiles(); err != nil {
				return err
			}
			m.generateKey()
		}
	}
	return nil
}
