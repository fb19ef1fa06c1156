package keycustody

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// silenceStepCount bounds the writes of keyFile.Silences during one absence.
const silenceStepCount = 6

// custody is a holder's volatile state for one owner.
type custody struct {
	owner     txn.NodeID
	isSibling bool
	// peers is the owner's other holders.
	peers []*peer
	// renewedAt is no earlier than the start of any lease that this node has granted.
	renewedAt time.Duration
	// fence is reply.Fence.
	fence uint64
	// verification is nil unless this sibling is about to destroy the key.
	verification *verification
	// hasReadAllValues is reply.HasReadAllValues.
	hasReadAllValues bool
	// nextRetentionAt is when sendRetainedKeys is due.
	nextRetentionAt time.Duration
	loop            restartLoop
}

// newCustody assumes that an earlier process has just set a fence, and has granted a lease as late as keyFile.Silences allows.
func (m *machine) newCustody(owner txn.NodeID, holders []txn.NodeID) *custody {
	c := &custody{owner: owner, isSibling: m.areSiblings(owner, m.Self), peers: m.listPeers(owner, holders), renewedAt: m.now - m.file.Silences[owner]}
	if c.isSibling {
		m.setFence(c)
	}
	return c
}

// updateSilences keeps keyFile.Silences at or below the time since each renewal, so it must precede the reply that grants one.
func (m *machine) updateSilences() {
	silences, maxSilence := map[txn.NodeID]time.Duration{}, m.Deadline.GetKeyDestructionAge()
	for _, c := range m.custodies {
		if silence := min(m.now-c.renewedAt, maxSilence).Truncate(maxSilence / silenceStepCount); silence >= suspicionTimeout && m.GetClusterVersion() >= 5 {
			silences[c.owner] = silence
		}
	}
	if !maps.Equal(silences, m.file.Silences) {
		m.file.Silences, m.isDirty = silences, true
	}
}

func (m *machine) setFence(c *custody) { c.fence = m.random.Uint64() | 1 }

func (m *machine) findCustody(owner txn.NodeID) *custody {
	if index := slices.IndexFunc(m.custodies, func(c *custody) bool { return c.owner == owner }); index >= 0 {
		return m.custodies[index]
	}
	return nil
}

func (m *machine) findRecord(owner txn.NodeID, id filecipher.KeyID) *heldKey {
	if index := slices.IndexFunc(m.file.Held, func(h heldKey) bool { return h.Owner == owner && h.ID == id }); index >= 0 {
		return &m.file.Held[index]
	}
	return nil
}

// findCurrentRecord returns the highest epoch of owner, and the record that alone has it, or nil.
func (m *machine) findCurrentRecord(owner txn.NodeID) (epoch uint64, current *heldKey) {
	for i := range m.file.Held {
		switch record := &m.file.Held[i]; {
		case record.Owner == owner && record.Epoch > epoch:
			epoch, current = record.Epoch, record
		case record.Owner == owner && record.Epoch == epoch:
			current = nil
		}
	}
	return epoch, current
}

func (m *machine) storeRecord(updated heldKey) {
	if record := m.findRecord(updated.Owner, updated.ID); record == nil {
		m.file.Held, m.isDirty = append(m.file.Held, updated), true
	} else if *record != updated {
		*record, m.isDirty = updated, true
	}
}

// updateRecord adds what another node knows of the key of record.
func (m *machine) updateRecord(record heldKey, epoch uint64, isExternal bool) {
	record.Epoch, record.IsExternal = max(record.Epoch, epoch), record.IsExternal || isExternal
	m.storeRecord(record)
}

// restoreRecord gives a foreign holder that was wiped or moved the record of another holder, since the owner may be down.
// A retained key does not end the search, because the owner may have a later disk.
func (m *machine) restoreRecord(c *custody) {
	for _, p := range c.peers {
		if slices.ContainsFunc(m.file.Held, func(h heldKey) bool { return h.Owner == c.owner && !h.IsRetained }) {
			return
		}
		if p.reply != nil && p.reply.Record != nil && p.reply.Record.Owner == c.owner && m.findRecord(c.owner, p.reply.Record.ID) == nil {
			m.storeRecord(*p.reply.Record)
		}
		m.queueRequestIfDue(p, request{header: header{Owner: c.owner}})
	}
}

// isLeaseExpired is false while an earlier incarnation of this node may still have the key, and so could grant a lease.
func (m *machine) isLeaseExpired(c *custody) bool {
	return m.now-c.renewedAt >= m.Deadline.GetKeyDestructionAge() && !m.HasRetiredFiles()
}

func (m *machine) answerRequest(sender txn.NodeID, r *request) error {
	c := m.findCustody(r.Owner)
	switch {
	case c == nil:
		return fmt.Errorf("node %d holds no key of node %d", m.Self, r.Owner)
	case r.Retained != nil && findPeer(c.peers, sender) != nil:
		return m.storeRetainedKey(c, *r.Retained)
	case sender == r.Owner:
		m.queueMessage(sender, message.KeyReply, m.answerOwner(c, r))
	case m.areSiblings(r.Owner, sender) && sender != m.Self:
		m.queueMessage(sender, message.KeyReply, m.answerSibling(c, findPeer(c.peers, sender), r))
	case findPeer(c.peers, sender) != nil:
		_, record := m.findCurrentRecord(r.Owner)
		m.queueMessage(sender, message.KeyReply, reply{header: r.header, Record: record})
	default:
		return fmt.Errorf("node %d may not ask for the key of node %d", sender, r.Owner)
	}
	return nil
}

func (m *machine) describeRecord(r *request) reply {
	record := m.findRecord(r.Owner, r.KeyID)
	epoch, current := m.findCurrentRecord(r.Owner)
	if record == nil {
		return reply{header: r.header, Epoch: epoch, IsCurrent: r.Epoch > epoch}
	}
	answer := reply{header: r.header, State: keyStored, KeyEpoch: record.Epoch, Epoch: epoch, IsCurrent: record == current, IsExternal: record.IsExternal}
	if record.Key == nil {
		answer.State = keyDestroyed
	}
	return answer
}

func (m *machine) answerOwner(c *custody, r *request) reply {
	if record := m.findRecord(r.Owner, r.KeyID); record != nil && record.Key != nil {
		m.updateRecord(*record, r.Epoch, r.IsExternal)
	} else if r.Key != nil && filecipher.Key(*r.Key).GetID() == r.KeyID && (record == nil || r.Epoch > record.Epoch) {
		deposit := heldKey{Owner: r.Owner, ID: r.KeyID, Epoch: r.Epoch, Key: r.Key, IsExternal: r.IsExternal}
		if record != nil {
			deposit.DoubtedEpoch = record.Epoch
		} else {
			// A key that its owner still stores may be newer than the recovery.
			deposit.IsRetained = r.IsExternal && m.isGivenUp(m.file.Recovery, r.Owner, r.KeyID)
		}
		m.storeRecord(deposit)
	}
	answer := m.describeRecord(r)
	// An owner that reaches only foreign holders learns of no erasure, so it must not keep its key alive through them.
	if !c.isSibling && !slices.ContainsFunc(c.peers, func(p *peer) bool { return p.isSibling && m.now >= p.suspectsUntil }) {
		return answer
	}
	if m.isInRestartLoop(c, r) {
		return answer
	}
	c.renewedAt, c.verification, answer.RenewsLease = m.now, nil, answer.State == keyStored
	if r.NeedsKey && answer.RenewsLease {
		answer.Key = m.findRecord(r.Owner, r.KeyID).Key
	}
	if c.isSibling && answer.RenewsLease && answer.IsCurrent && r.Epoch == answer.Epoch && (c.fence == 0 || c.fence == r.AnsweredFence) {
		// New values must not depend on a key that only this node stores, since one lost disk would then take both copies.
		if record := *m.findRecord(r.Owner, r.KeyID); record.DoubtedEpoch == 0 || r.ConfirmedEpoch > record.DoubtedEpoch {
			c.fence, answer.AdmitsSender, record.DoubtedEpoch = 0, true, 0
			m.storeRecord(record)
		}
	}
	if c.isSibling && r.NeedsKey && m.key != nil {
		// The sibling has restarted, and waits for an answer to its fence.
		findPeer(m.holders, r.Owner).nextRequestAt = 0
	}
	answer.Fence = c.fence
	return answer
}
