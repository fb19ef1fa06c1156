package keycustody

import (
	"cmp"
	"fmt"
	"math"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
)

// tombstoneGracePeriod is how long an owner that may replace its key still waits for a silent holder that could have it.
const tombstoneGracePeriod = time.Second

// ownership is the volatile state of a node's own key.
type ownership struct {
	// key is nil until a holder has returned it.
	key      *keyBytes
	holders  []*peer
	leaseEnd time.Duration
	// replaceAt is the end of the tombstoneGracePeriod, or 0.
	replaceAt time.Duration
}

func (m *machine) startOwnership() {
	m.ownership = ownership{key: m.file.Own.LocalCopy, holders: m.listPeers(m.Self, listHolders(m.Topology, m.Self))}
	if m.file.Own.ID == (filecipher.KeyID{}) {
		m.generateKey()
	}
}

// generateKey requires that no file of an earlier key is left.
func (m *machine) generateKey() {
	key := filecipher.GenerateKey()
	m.file.Own, m.isDirty = ownKey{ID: key.GetID(), Epoch: m.file.Own.Epoch + 1, LocalCopy: (*keyBytes)(&key)}, true
	m.startOwnership()
}

// getLeaseEnd returns the time at which the process must forget its key.
func (m *machine) getLeaseEnd() time.Duration {
	if m.key == nil || m.file.Own.LocalCopy != nil {
		return math.MaxInt64
	}
	return m.leaseEnd
}

func (m *machine) advanceOwnership(hasPlainFiles bool) {
	own := &m.file.Own
	if m.key == nil && !own.IsDestroyed && m.mayReplaceKey() {
		own.IsDestroyed, m.isDirty = true, true
	}
	// A node that cannot purge renews no lease, so its key is destroyed like that of an absent one.
	if own.IsDestroyed || m.now >= m.getLeaseEnd() || m.Replica.IsDiskStalled() {
		return
	}
	// Such a node is not isolated, and may be the last that serves its buckets.
	if extendedEnd := m.now + m.Deadline.GetKeyLease()/2; m.key != nil && m.leaseEnd < extendedEnd && m.Replica.IsFollowingLog() {
		m.leaseEnd = extendedEnd
	}
	if own.LocalCopy != nil && !hasPlainFiles && m.haveAllReplied(m.holders, func(r *reply) bool { return r.RenewsLease }) {
		own.LocalCopy, m.isDirty = nil, true
		m.Logger.Info("the key of the personal files is now stored only on other nodes", "key_id", own.ID)
		m.scheduleRequests()
	}
	hasPurged := m.GetClusterVersion() >= 5 && m.Replica.HasPurged()
	for _, p := range m.holders {
		r := request{
			header: header{Owner: m.Self, KeyID: own.ID}, Epoch: own.Epoch,
			NeedsKey: m.key == nil, IsExternal: own.LocalCopy == nil, AnsweredFence: p.answeredFence, ConfirmedEpoch: m.findConfirmedEpoch(p),
			HasPurged: hasPurged,
		}
		if p.reply != nil && p.reply.State != keyStored {
			r.Key = m.key
		}
		m.queueRequestIfDue(p, r)
	}
}

// findConfirmedEpoch returns request.ConfirmedEpoch for recipient.
func (m *machine) findConfirmedEpoch(recipient *peer) (epoch uint64) {
	for _, p := range m.holders {
		if p != recipient && p.reply != nil && p.reply.State == keyStored {
			epoch = max(epoch, p.reply.KeyEpoch)
		}
	}
	return epoch
}

func (m *machine) scheduleRequests() {
	for _, p := range m.holders {
		p.nextRequestAt = 0
	}
}

func (m *machine) receiveOwnReply(p *peer, r *reply) {
	own := &m.file.Own
	if r.KeyID != own.ID || own.IsDestroyed || m.now >= m.getLeaseEnd() {
		return
	}
	if p.reply = r; r.RenewsLease {
		m.leaseEnd = max(m.leaseEnd, r.SentAt+m.Deadline.GetKeyLease())
	}
	if m.key == nil && r.Key != nil && filecipher.Key(*r.Key).GetID() == own.ID && m.now < m.leaseEnd {
		m.key = r.Key
		m.scheduleRequests()
	}
	// The holder knows a later epoch if the node has had another disk, or has returned to an older copy of this one.
	isOutdated := r.State == keyStored && (r.Epoch > own.Epoch || r.Epoch == own.Epoch && !r.IsCurrent)
	// Such a copy may also have the key that a sibling has destroyed since.
	isRefused := p.isSibling && r.State == keyDestroyed && r.KeyEpoch >= own.Epoch
	if m.key != nil && (isOutdated || isRefused || r.Fence != 0 && r.Fence != p.answeredFence) {
		own.Epoch, p.answeredFence, m.isDirty = max(own.Epoch, r.Epoch)+1, r.Fence, true
		m.scheduleRequests()
	}
}

// mayReplaceKey reports whether the siblings have every value in this node's personal files, or no holder can decrypt those.
func (m *machine) mayReplaceKey() bool {
	hasReply := func(matches func(*peer) bool) bool {
		return slices.ContainsFunc(m.holders, func(p *peer) bool { return m.isRecent(p.reply) && matches(p) })
	}
	// While no sibling is reachable, a new key would be of no use, and would hold back every purge.
	if !hasReply(func(p *peer) bool { return p.isSibling }) || hasReply(func(p *peer) bool { return p.reply.State == keyStored }) {
		return false
	}
	// This covers a node that failed just after raising its epoch. No sibling has admitted that epoch, or it would have the key.
	if m.haveAllReplied(m.holders, func(*reply) bool { return true }) {
		return hasReply(func(p *peer) bool { return p.reply.State == keyDestroyed })
	}
	if !hasReply(func(p *peer) bool {
		return p.reply.State == keyDestroyed && p.reply.KeyEpoch >= m.file.Own.Epoch
	}) {
		return false
	}
	m.replaceAt = cmp.Or(m.replaceAt, m.now+tombstoneGracePeriod)
	return m.now >= m.replaceAt
}

// describeWait returns why the node has no key yet.
func (m *machine) describeWait() error {
	var descriptions []string
	for _, p := range m.holders {
		description := "does not answer"
		if m.isRecent(p.reply) {
			description = [...]string{keyUnknown: "does not have it", keyStored: "withholds it", keyDestroyed: "has destroyed it"}[min(uint(p.reply.State), uint(keyDestroyed))]
		}
		descriptions = append(descriptions, m.GetNodeName(p.id)+" "+description)
	}
	return fmt.Errorf("this node waits for the key of its personal files: %s", strings.Join(descriptions, ", "))
}
