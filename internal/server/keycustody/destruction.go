package keycustody

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// suspicionTimeout is the silence of an owner after which a sibling starts to ask the other holders about it.
const suspicionTimeout = 2 * time.Second

// verification is a sibling's attempt to destroy a key. It starts with a new fence, so this sibling never replicates with
// the owner at epoch again.
type verification struct {
	keyID filecipher.KeyID
	epoch uint64
	// barrier is a result of Replica.FindBarrier from after the fence. Requests that are sent after barrierAt carry it.
	barrier   txn.Seal
	barrierAt time.Duration
}

// findBarrier returns the barrier of the verification of a key and epoch, or the zero Seal.
func (c *custody) findBarrier(keyID filecipher.KeyID, epoch uint64) txn.Seal {
	if v := c.verification; v != nil && v.keyID == keyID && v.epoch == epoch {
		return v.barrier
	}
	return txn.Seal{}
}

func (m *machine) advanceDestruction(c *custody) {
	_, record := m.findCurrentRecord(c.owner)
	if c.hasReadAllValues = false; record == nil || m.now-c.renewedAt < suspicionTimeout {
		return
	}
	for _, p := range c.peers {
		if r := p.reply; r != nil && r.KeyID == record.ID && r.State == keyStored && r.IsCurrent && record.Key != nil {
			m.updateRecord(*record, r.Epoch, r.IsExternal)
		}
	}
	isOwnerAbsent := m.isLeaseExpired(c) && m.haveAllReplied(c.peers, func(r *reply) bool { return r.KeyID == record.ID && r.IsCurrent && r.IsLeaseExpired })
	// Reading all values takes long, so it starts early, but not for a mere restart.
	isDestroyable := record.Key != nil && record.IsExternal && !record.IsRetained && m.now-c.renewedAt >= m.Deadline.GetKeyDestructionAge()/3
	if isDestroyable && m.haveAllReplied(c.peers, func(*reply) bool { return true }) {
		// A repair stops this node, so the other sibling must be able to serve, and to supply every row.
		if c.hasReadAllValues = m.Replica.HasReadAllValues(max(c.renewedAt, m.startedAt)); !c.hasReadAllValues && c.peers[0].reply.HasReadAllValues {
			m.Replica.StartDamageRepair()
		}
	}
	if c.hasReadAllValues && isOwnerAbsent && m.advanceVerification(c, record) {
		m.destroyKey(c, record.ID, record.Epoch)
	}
	for _, p := range c.peers {
		m.queueRequestIfDue(p, request{
			header: header{Owner: c.owner, KeyID: record.ID}, Epoch: record.Epoch, Barrier: c.findBarrier(record.ID, record.Epoch), IsDestroyed: record.Key == nil,
		})
	}
}

// advanceVerification reports whether both siblings have fenced the epoch of record, and have every value that the owner may have.
func (m *machine) advanceVerification(c *custody, record *heldKey) bool {
	v := c.verification
	if v == nil || v.keyID != record.ID || v.epoch != record.Epoch {
		// The fence takes effect only after this call, so the barrier has to wait for the next.
		c.verification = &verification{keyID: record.ID, epoch: record.Epoch}
		m.setFence(c)
		record.DoubtedEpoch, m.isDirty = record.Epoch, true
		return false
	}
	if v.barrier == (txn.Seal{}) {
		v.barrier, v.barrierAt = m.Replica.FindBarrier(), m.now
		return false
	}
	other := c.peers[0].reply
	return other.SentAt > v.barrierAt && other.IsVerified && m.Replica.HasAllValues(txn.MaxSeal(v.barrier, other.Barrier))
}

// destroyKey leaves a tombstone even if this node never had the key, so that a delayed deposit cannot bring it back.
func (m *machine) destroyKey(c *custody, id filecipher.KeyID, epoch uint64) {
	record := m.findRecord(c.owner, id)
	if record != nil && record.Key != nil {
		m.Logger.Warn("destroyed the key of an absent node, which will copy its personal values again if it returns", "absent_node", m.GetNodeName(c.owner), "key_id", id)
	}
	m.storeRecord(heldKey{Owner: c.owner, ID: id, Epoch: epoch, IsExternal: record != nil && (record.Key != nil || record.IsExternal)})
}

func (m *machine) answerSibling(c *custody, sender *peer, r *request) reply {
	sender.suspectsUntil = m.now + suspicionTimeout
	record := m.findRecord(r.Owner, r.KeyID)
	// The lease of a retained key never expires, so any one holder keeps it from being destroyed.
	isLeaseExpired := m.isLeaseExpired(c) && (record == nil || record.Key == nil || !record.IsRetained)
	if r.IsDestroyed && isLeaseExpired && (record == nil || record.Epoch <= r.Epoch) {
		m.destroyKey(c, r.KeyID, r.Epoch)
	}
	answer := m.describeRecord(r)
	answer.IsLeaseExpired, answer.HasReadAllValues, answer.Barrier = isLeaseExpired, c.hasReadAllValues, c.findBarrier(r.KeyID, r.Epoch)
	answer.IsVerified = answer.State == keyStored && c.hasReadAllValues && answer.Barrier != (txn.Seal{}) && r.Barrier != (txn.Seal{}) &&
		m.Replica.HasAllValues(txn.MaxSeal(answer.Barrier, r.Barrier))
	return answer
}

// listKeylessSiblings returns the siblings whose key every holder has destroyed. A holder's last reply counts however old
// it is, because the key can return only through a sibling. A node that never had the key may have missed the next one, and lists nothing.
func (m *machine) listKeylessSiblings() (siblings []txn.NodeID) {
	for _, c := range m.custodies {
		_, record := m.findCurrentRecord(c.owner)
		if c.isSibling && record != nil && record.Key == nil && record.IsExternal && !slices.ContainsFunc(c.peers, func(p *peer) bool {
			r := p.reply
			return r == nil || r.KeyID != record.ID || r.State != keyDestroyed || !r.IsCurrent || r.Epoch != record.Epoch
		}) {
			siblings = append(siblings, c.owner)
		}
	}
	return siblings
}
