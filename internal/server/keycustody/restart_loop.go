package keycustody

import (
	"time"

	"github.com/domicile-db/domicile/internal/base/filecipher"
)

const (
	// maxUnpurgedStartCount is the number of starts without a purge after which an owner may count as absent.
	maxUnpurgedStartCount = 5
	// peerReplyTimeout is the time after the last renewal by which every running holder has answered a sibling.
	peerReplyTimeout = suspicionTimeout + replyLifetime
)

// restartLoop is what a sibling knows of the processes of an owner since the last one that has purged.
type restartLoop struct {
	keyID filecipher.KeyID
	// nonce is that of the newest process.
	nonce        uint64
	startCount   int
	firstStartAt time.Duration
	// withheldAt is when the sibling stopped renewing the lease, or 0.
	withheldAt time.Duration
}

// isInRestartLoop notes r, and reports whether this sibling treats its sender as absent. Each start would otherwise renew the lease
// of files that no process purges.
func (m *machine) isInRestartLoop(c *custody, r *request) bool {
	loop := &c.loop
	if !c.isSibling || r.HasPurged || r.KeyID != loop.keyID || m.GetClusterVersion() < 5 || loop.withheldAt != 0 && m.now-loop.withheldAt >= time.Duration(m.Deadline) {
		*loop = restartLoop{keyID: r.KeyID, nonce: r.Nonce}
	}
	if loop.withheldAt != 0 && !m.mayWithholdKey(c) {
		// The count stays, so that both siblings withhold the key at the same start.
		loop.withheldAt = 0
	}
	if r.Nonce != loop.nonce && r.NeedsKey && loop.withheldAt == 0 {
		if loop.nonce, loop.startCount = r.Nonce, loop.startCount+1; loop.startCount == 1 {
			loop.firstStartAt = m.now
		}
		if loop.startCount > maxUnpurgedStartCount && m.now-loop.firstStartAt >= m.Deadline.GetMaxAbsence() && m.Replica.HasPurged() {
			loop.withheldAt = m.now
			m.Logger.Warn("a node keeps restarting without purging, so it gets no key until that is destroyed", "restarting_node", m.GetNodeName(c.owner), "start_count", loop.startCount)
		}
	}
	return loop.withheldAt != 0
}

// mayWithholdKey reports whether the home runs without the owner, and the destruction of its key can still succeed.
func (m *machine) mayWithholdKey(c *custody) bool {
	// The other sibling asks about the owner only while it renews no lease either.
	return m.Replica.HasPurged() && (m.now-c.loop.withheldAt < peerReplyTimeout ||
		m.now < c.peers[0].suspectsUntil && m.haveAllReplied(c.peers, func(*reply) bool { return true }))
}
