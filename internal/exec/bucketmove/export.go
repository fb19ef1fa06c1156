package bucketmove

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// exportLifetime is how long a source keeps a session without a request.
	exportLifetime = 2 * copyingSourceTimeout
	// maxScanJobCount bounds the pages that a source scans at once.
	maxScanJobCount = 2
	// maxChangedBytes ends the changed rows of a page.
	maxChangedBytes = 1 << 20
)

// bucketExport is the source's side of an importSession.
type bucketExport struct {
	// header is that of the newest page, and reply holds that page. reply is nil while a job builds it.
	header      pageHeader
	reply       *message.Message
	destination txn.NodeID
	requestedAt txn.Time
	changes     *shard.ChangeTracker
	// unsentKeys has been taken from changes, and did not fit in the last page.
	unsentKeys []txn.Key
	unscanned  shard.RowSelection
}

func (m *Mover) expireExports(now txn.Time) {
	m.closeExports(func(x *bucketExport) bool {
		return !m.isTransferring() || now.HasElapsed(x.requestedAt, exportLifetime)
	})
}

func (m *Mover) closeExports(isSelected func(*bucketExport) bool) {
	m.exports = slices.DeleteFunc(m.exports, func(x *bucketExport) bool {
		isClosed := isSelected(x)
		if isClosed {
			x.changes.Close()
		}
		return isClosed
	})
}

func (m *Mover) sendStatus(to txn.NodeID, header pageHeader, status byte) {
	m.Send(message.Message{To: to, Kind: message.BucketPageReply, Public: append(header.encode(), status)})
}

func (m *Mover) serveRequest(now txn.Time, from txn.NodeID, header pageHeader, r *codec.Reader) error {
	var spans []txn.Span
	hasPassedSwitch, needsRows := r.GetBool(), r.GetBool()
	if header.exportID == 0 {
		spans = decodeSpans(r, header.home)
	}
	if err := r.Finish(); err != nil || m.Shards.IsImporting(header.home) || needsRows && m.isReplaced(header.home) {
		return err
	}
	if m.lacksRows(header.home, spans) {
		m.sendStatus(from, header, replyDeleted)
		return nil
	}
	index := slices.IndexFunc(m.exports, func(x *bucketExport) bool { return x.header.importID == header.importID && x.destination == from })
	if index < 0 && header.exportID == 0 {
		m.startExport(now, from, header, spans)
		return nil
	}
	if index < 0 || header.exportID != 0 && header.exportID != m.exports[index].header.exportID {
		m.sendStatus(from, header, replyUnknown)
		return nil
	}
	x := m.exports[index]
	switch x.requestedAt = now; {
	case x.reply != nil && header.sequence == x.header.sequence:
		m.Send(*x.reply)
	case x.reply != nil && header.sequence == x.header.sequence+1 && (len(x.unscanned.Spans) == 0 || m.countScanJobs() < maxScanJobCount):
		x.header.sequence++
		m.startPage(x, hasPassedSwitch && m.hasPassedSwitch(header.home))
	default:
		m.sendStatus(from, header, replyBusy)
	}
	return nil
}

func (m *Mover) countScanJobs() (count int) {
	for _, x := range m.exports {
		if x.reply == nil && len(x.unscanned.Spans) > 0 {
			count++
		}
	}
	return count
}

func (m *Mover) startExport(now txn.Time, destination txn.NodeID, header pageHeader, spans []txn.Span) {
	buckets := m.state.Origin.CollectMoved(m.state.Target, m.location.Index, m.Topology.GetLocation(destination).Index)
	header.exportID = m.Random.Uint64() | 1
	x := &bucketExport{
		header: header, destination: destination, requestedAt: now,
		changes: m.Shards.TrackChanges(header.home, &buckets), unscanned: shard.RowSelection{Buckets: &buckets, Spans: spans},
	}
	m.exports = append(m.exports, x)
	m.startPage(x, false)
}

// describePage returns the next page of x without its rows, as it is if all changed keys fit, and takes those keys. The order matters:
// a write is among the keys if its transaction was not found to be pending.
func (m *Mover) describePage(x *bucketExport, isSwitched bool) (p page, hasOverflowed bool) {
	home, era := x.header.home, txn.Era(0)
	if isSwitched && len(x.unscanned.Spans) == 0 {
		era = m.state.SwitchEra
	}
	isComplete := era > 0 && m.Shards.HasFinishedEras(home, era)
	changes := x.changes.TakeChanges(m.PageKeyCount-len(x.unsentKeys), era)
	x.unsentKeys = append(x.unsentKeys, changes.Keys...)
	if !changes.IsExhaustive {
		return p, changes.HasOverflowed
	}
	if p.erasedThrough = changes.ErasedThrough; len(x.unscanned.Spans) == 0 {
		p.stage = stageFollowing
	}
	if era > 0 {
		p.stage, p.pendingSpans, p.deletions = stageFinal, changes.PendingSpans, m.Shards.ListDeletions(home, m.Shards.GetFrontier(home))
	}
	if isComplete {
		p.stage, p.outcomes = stageComplete, m.ExportOutcomes()
		if m.findDigestHeir() == m.Topology.GetLocation(x.destination).Index {
			p.digest = m.Shards.SumWritesBeforeEra(home, era)
		}
	}
	return p, changes.HasOverflowed
}

// startPage has a job read the rows of the next page of x, and then sends it.
func (m *Mover) startPage(x *bucketExport, isSwitched bool) {
	p, hasOverflowed := m.describePage(x, isSwitched)
	if hasOverflowed {
		m.closeExports(func(other *bucketExport) bool { return other == x })
		return
	}
	var err error
	x.reply = nil
	advanced, reply := *x, message.Message{To: x.destination, Kind: message.BucketPageReply, Public: append(x.header.encode(), replyPage)}
	m.Shards.AddJob(func() {
		err = m.readRows(&advanced, &p)
		p.encode((*codec.Writer)(&reply.Public), (*codec.Writer)(&reply.Personal))
	}, func() {
		if m.failure = cmp.Or(m.failure, err); err == nil && slices.Contains(m.exports, x) {
			x.reply, x.unsentKeys, x.unscanned = &reply, advanced.unsentKeys, advanced.unscanned
			m.Send(reply)
		}
	})
}

// readRows fills p.rows, and removes them from x. A job calls it.
func (m *Mover) readRows(x *bucketExport, p *page) (err error) {
	for byteCount := 0; len(x.unsentKeys) > 0; x.unsentKeys = x.unsentKeys[1:] {
		if byteCount >= maxChangedBytes {
			*p = page{rows: p.rows, stage: stageScanning}
			return nil
		}
		row := storage.KeyVersion{Key: x.unsentKeys[0]}
		if row.Version, err = m.Shards.ReadNewestVersion(row.Key); err != nil {
			return err
		}
		p.rows, byteCount = append(p.rows, row), byteCount+len(row.Row)+len(row.Personal)
	}
	if len(x.unscanned.Spans) > 0 {
		var scanned []storage.KeyVersion
		scanned, x.unscanned, err = m.Shards.ScanNewestRows(x.unscanned, x.header.home == m.location.Region, m.PageKeyCount)
		p.rows = append(p.rows, scanned...)
	}
	return err
}
