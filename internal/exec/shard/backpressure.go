package shard

import (
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// A sequenced record cannot be refused, so a node that falls behind leaves the records of that home in their log. Each home has a bound
// on its pending transactions, which no timeout lifts. The blocked ones (blocked.go) do not count, because gateways bound them.
//
// No pause is permanent. The zone's lowest transaction that is not blocked lies at or below every transaction that pauses a home, so
// each node already has the records that it needs of that home. It may lack a certificate, which is the only reason to pass the bound.
// models/backpressure checks that. It may also await moved rows, which a paused node therefore serves even before it has caught up.

const (
	// lateAge is the age of a position from which no client expects its transaction within the usual latency. It exceeds the time
	// that a cross-border record awaits its decision, so only the larger bound applies to a node that keeps up.
	lateAge = time.Second
	// ownLateFactor multiplies Limits.PendingCount for the region's own home, whose clients a pause delays.
	ownLateFactor = 4
	// TotalPendingFactor multiplies Limits.PendingCount for the transactions of any age.
	TotalPendingFactor = 32
	// lateCountInterval is the time between two counts of a home's late transactions.
	lateCountInterval = 100 * time.Millisecond
	// MaxCertificateDelay is how far a log is appended beyond an uncertified transaction in spite of the bound. The caller must make
	// the transaction a root after that.
	MaxCertificateDelay = 3 * time.Second
	// maxUndecodedBytes bounds the records that a home has been sent and has not decoded.
	maxUndecodedBytes = 16 << 20
)

const (
	// These estimate the memory of a pending transaction beyond its record, and of each key that it declares.
	pendingTransactionBytes, pendingKeyBytes = 1 << 10, 192
	// minPendingCount is the number of transactions, of any size, that fit in Limits.PendingBytes. So a large one
	// does not by itself pause the transactions that need none of its rows.
	minPendingCount = 8
)

// pendingSize is the number of some transactions, and the sum of their chargedBytes.
type pendingSize struct{ count, byteCount int }

// add adds a transaction of byteCount, or removes one if that is negative.
func (s *pendingSize) add(byteCount int) {
	s.count, s.byteCount = s.count+cmp.Compare(byteCount, 0), s.byteCount+byteCount
}

// pendingMemory measures the unfinished transactions of one home.
type pendingMemory struct {
	// heldBytes is the sum of chargedBytes above the frontier.
	heldBytes int
	installed pendingSize
	// lateCount is the number of installed transactions that were older than lateAge at lateCountedAt.
	lateCount     int
	lateCountedAt txn.Time
}

// estimatePendingBytes returns what a record of recordBytes with keyCount keys counts toward Limits.PendingBytes. It is positive.
func (e *nodeState) estimatePendingBytes(recordBytes, keyCount int) int {
	return min(pendingTransactionBytes+recordBytes+pendingKeyBytes*keyCount, max(e.PendingBytes/minPendingCount, 1))
}

// add changes the sum that covers t by byteCount.
func (m *pendingMemory) add(t *transaction, byteCount int) {
	if t.isInstalled() {
		m.installed.add(byteCount)
	} else {
		m.heldBytes += byteCount
	}
}

// countLate updates lateCount, unless that cannot reach a bound or Engine.IsPendingFull does not use it.
func (e *homeEngine) countLate() {
	m := &e.pendingMemory
	if m.installed.count <= e.PendingCount || e.now.Sub(e.frontier.Time) > lateAge {
		m.lateCount = m.installed.count
		return
	}
	if !e.now.HasElapsed(m.lateCountedAt, max(lateCountInterval, time.Duration(m.lateCount)*scanInterval)) {
		return
	}
	m.lateCount, m.lateCountedAt = 0, e.now
	// The installed transactions arrived in about the order of their positions.
	for t := e.pending.first; t != nil && (!t.isInstalled() || e.now.Sub(t.position.Time) > lateAge); t = t.next {
		if t.isInstalled() {
			m.lateCount++
		}
	}
	e.scannedCount.Add(uint64(m.lateCount))
}

// IsPendingFull reports whether the caller must delay the next batch of stream, which has sealTime, and ask again after a later
// Run. It then gets a Turn with NeedsRun when the home has advanced.
func (e *Engine) IsPendingFull(now txn.Time, stream txn.Stream, sealTime txn.Time) bool {
	home := stream.Home
	link, blocked := &e.links[home], e.blocked.sizes[home]
	maxLateCount, maxCount := e.PendingCount, TotalPendingFactor*e.PendingCount
	if home == e.region {
		maxLateCount *= ownLateFactor
	}
	installed := link.summary.installed
	lateCount := min(link.summary.lateCount, installed.count)
	if now.Sub(sealTime) > lateAge {
		// The second half is for records that the home has yet to reach, so that it does not wait for the Engine.
		lateCount, maxCount = installed.count, 2*maxLateCount
	}
	count := max(installed.count-blocked.count, 0)
	link.isOverBound = lateCount-blocked.count > maxLateCount || count > maxCount || installed.byteCount-blocked.byteCount > e.PendingBytes
	isFull := e.hasFullArrivals(stream, maxCount-count, TotalPendingFactor*e.PendingCount-count) || link.isOverBound && !e.needsCertificate(home)
	e.homes[home].delaysLog.Store(isFull)
	return isFull
}

// IsDelayingAnyLog reports whether the last result of IsPendingFull was true for some home.
func (e *Engine) IsDelayingAnyLog() bool {
	for home := range e.localHomes.All() {
		if e.homes[home].delaysLog.Load() {
			return true
		}
	}
	return false
}

// countAppended follows a batch of home with recordCount records.
func (e *Engine) countAppended(home txn.Home, recordCount int) {
	if e.statistics.MaxBatchRecordCount = max(e.statistics.MaxBatchRecordCount, recordCount); e.links[home].isOverBound {
		e.statistics.CertifyingRecordCount += recordCount
	}
}

// hasFullArrivals reports whether the home of stream has more than maxCount records above its frontier, or too many bytes, and
// needs no batch of stream to advance it. They wait for the home itself, for another partition or for an era. Those of
// homeLink.unreleasedCount count only toward maxTotalCount.
func (e *Engine) hasFullArrivals(stream txn.Stream, maxCount, maxTotalCount int) bool {
	link := &e.links[stream.Home]
	held := e.deferred.sizes[stream.Home]
	held.count, held.byteCount = held.count+link.accepted.count+link.countAboveFrontier(), held.byteCount+link.accepted.byteCount+link.summary.heldBytes
	for _, d := range e.decodings {
		if d.home == stream.Home {
			held.add(e.estimatePendingBytes(len(d.encoded)+len(d.section), 0))
		}
	}
	// A cross-border record precedes its position by the delay between its homes, so a busy log always has many above its seal.
	isFull := held.count-link.unreleasedCount > maxCount || held.count > maxTotalCount ||
		link.sentBytes-link.summary.admittedBytes > maxUndecodedBytes || held.byteCount > e.PendingBytes
	return isFull && e.GetFrontier(stream.Home).Less(link.seals[stream.Partition])
}

// needsCertificate reports whether the lowest distributed transaction of home that is not blocked awaits only certificates,
// of which that of home may be in its next batch.
func (e *Engine) needsCertificate(home txn.Home) bool {
	e.surveyDistributed()
	t := e.transactions[e.lowestUnblocked[home]]
	return t != nil && t.phase == phaseHeld && t.released == t.record.Homes && t.uncertified.Contains(home) &&
		e.evidence.GetFrontier(home).Time.Sub(t.position.Time) <= MaxCertificateDelay
}

// ReadCertificatesAhead takes the certificates of a batch of stream that the caller has yet to append.
func (e *Engine) ReadCertificatesAhead(stream txn.Stream, batch *txn.Batch) {
	for _, certificate := range batch.Certificates {
		e.evidence.AdvanceCertificate(stream, certificate)
		e.links[stream.Home].hasNewEvidence = true
	}
}

// ListInputSubscribers returns the nodes of other zones that take this node's inputs in place of those of its replica there.
func (e *exchanger) ListInputSubscribers() (nodes []txn.NodeID) {
	for peer := range e.iteratePeers {
		if peer.subscribedRoundCount > 0 {
			nodes = append(nodes, peer.node)
		}
	}
	return nodes
}
