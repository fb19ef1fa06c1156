package bucketmove

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

// A source deletes the rows that it has given away by a scan of all its rows, which can outlast the purge deadline. So each destination
// lists the dead rows: those that have lost a personal value since the switch. The source of its zone deletes them ahead of the scan.
// Checkpoints have none of this state. If either node loses it, the purge waits for the scan.

// deadRowInterval is the time between two requests of a source that has caught up, or has no reply.
const deadRowInterval = 250 * time.Millisecond

// deadRowExport is a destination's list for one source.
type deadRowExport struct {
	changes *shard.ChangeTracker
	// header is that of the newest page, and reply holds that page. reply is nil before the first.
	header pageHeader
	reply  []byte
}

// deadRowImport is a source's progress in the list of one destination.
type deadRowImport struct {
	destination txn.NodeID
	buckets     placement.BucketSet
	// header is that of the next request.
	header      pageHeader
	requestedAt txn.Time
	// erasedThrough is the seal through which this node has deleted the rows that the erasures in buckets have reached.
	erasedThrough txn.Seal
}

// deadRows lasts from the switch until the end of the move.
type deadRows struct {
	exports map[txn.NodeID]*deadRowExport
	imports []*deadRowImport
}

// startDeadRows precedes every transaction of the switch's era.
func (m *Mover) startDeadRows() {
	if clusterversion.GetActive() < 5 {
		return
	}
	home := m.location.Region
	m.dead.exports = map[txn.NodeID]*deadRowExport{}
	for _, planned := range m.planImports(home) {
		m.dead.exports[m.listSetNodes(planned.sourceIndex)[m.location.Zone]] = &deadRowExport{
			changes: m.Shards.TrackDeadValues(planned.awaited.Buckets), header: pageHeader{copyEra: m.state.CopyEra, home: home, exportID: m.Random.Uint64() | 1},
		}
	}
	// The lists would not cover the rows of an earlier move.
	for index := 0; index < m.state.GetSetCount() && m.homes[home].deletion == nil; index++ {
		if buckets := m.state.Origin.CollectMoved(m.state.Target, m.location.Index, index); index != m.location.Index && !buckets.IsEmpty() {
			m.dead.imports = append(m.dead.imports, &deadRowImport{
				destination: m.listSetNodes(index)[m.location.Zone], buckets: buckets, header: pageHeader{copyEra: m.state.CopyEra, home: home},
			})
		}
	}
}

func (m *Mover) stopDeadRows() {
	for _, x := range m.dead.exports {
		x.changes.Close()
	}
	m.dead = deadRows{}
}

// findErasedThrough returns the seal through which the rows that this node has given away at the switch reflect erasures.
func (m *Mover) findErasedThrough() txn.Seal {
	seal := txn.Seal{Era: m.state.SwitchEra}
	if len(m.dead.imports) == 0 {
		return seal
	}
	return txn.MaxSeal(seal, slices.MinFunc(m.dead.imports, func(a, b *deadRowImport) int { return a.erasedThrough.Compare(b.erasedThrough) }).erasedThrough)
}

// mayDeleteDeadRows reports whether a scan is deleting every moved row that has a personal value.
func (m *Mover) mayDeleteDeadRows() bool {
	if m.state.Phase == placement.Switched {
		return m.early.deletion != nil && m.early.retainsNoValue()
	}
	return m.homes[m.location.Region].deletion != nil
}

func (m *Mover) tickDeadRows(now txn.Time) {
	for _, i := range m.dead.imports {
		if m.mayDeleteDeadRows() && now.HasElapsed(i.requestedAt, deadRowInterval) {
			m.requestDeadRows(now, i)
		}
	}
}

func (m *Mover) requestDeadRows(now txn.Time, i *deadRowImport) {
	i.requestedAt = now
	m.Send(message.Message{To: i.destination, Kind: message.DeadRowRequest, Public: i.header.encode()})
}

// serveDeadRows sends the next page if request has acknowledged the newest one, and otherwise repeats that.
func (m *Mover) serveDeadRows(source txn.NodeID, request pageHeader) {
	x := m.dead.exports[source]
	if x == nil {
		return
	}
	if isAcknowledged := request.exportID == x.header.exportID && request.sequence == x.header.sequence+1; isAcknowledged || x.reply == nil {
		changes := x.changes.TakeChanges(m.PageKeyCount, 0)
		if changes.HasOverflowed {
			return
		}
		if x.reply != nil {
			x.header.sequence++
		}
		w := x.header.encode()
		codec.PutList(&w, changes.Keys, func(key txn.Key, w *codec.Writer) { w.PutBytes(key) })
		w.PutBool(changes.IsExhaustive)
		changes.ErasedThrough.Encode(&w)
		x.reply = w
	}
	m.Send(message.Message{To: source, Kind: message.DeadRowReply, Public: x.reply})
}

func (m *Mover) receiveDeadRows(now txn.Time, destination txn.NodeID, header pageHeader, r *codec.Reader) error {
	keys, isExhaustive, erasedThrough := codec.GetList(r, txn.DecodeKey), r.GetBool(), txn.DecodeSeal(r)
	index := slices.IndexFunc(m.dead.imports, func(i *deadRowImport) bool { return i.destination == destination })
	if err := r.Finish(); err != nil || index < 0 || !m.mayDeleteDeadRows() {
		return err
	}
	// A destination that has restarted below the switch has a new list, which is complete too.
	i := m.dead.imports[index]
	if header != i.header && (header.sequence > 0 || header.exportID == i.header.exportID) {
		return nil
	}
	var rows []storage.KeyVersion
	retained := shard.RowSelection{Buckets: &i.buckets, Spans: m.early.retainedSpans}
	for _, key := range keys {
		if key.GetHome() != m.location.Region || !i.buckets.Contains(key.GetBucket()) {
			return codec.ErrCorrupt
		}
		if !retained.Overlaps(txn.Span{Start: key}) {
			rows = append(rows, storage.KeyVersion{Key: key})
		}
	}
	m.Shards.WriteForeignRows(m.location.Region, rows)
	i.header = header
	if i.header.sequence++; !isExhaustive {
		m.requestDeadRows(now, i)
		return nil
	}
	if i.erasedThrough = txn.MaxSeal(i.erasedThrough, erasedThrough); m.state.Phase == placement.Deleting {
		h := &m.homes[m.location.Region]
		h.purgeLimit = txn.MaxSeal(h.purgeLimit, m.findErasedThrough())
	}
	return nil
}
