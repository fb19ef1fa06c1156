package bucketmove

import (
	"cmp"
	"errors"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/message"
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// requestInterval is the time after which a request is repeated. It is also the time between two requests for
	// changes before the switch.
	requestInterval = 50 * time.Millisecond
	// sourceTimeout is the silence after which a session starts over at the next replica of the source. That repeats
	// the scan, so a session that has rows, and for which no transaction waits, uses copyingSourceTimeout.
	sourceTimeout, copyingSourceTimeout = time.Second, 5 * time.Second
)

// bucketImport is the copy of one home's rows in the buckets that come from one replica set.
type bucketImport struct {
	sourceIndex int
	// awaited is the rows that may still change at the source. It only shrinks, since this node may have written the others.
	awaited shard.RowSelection
	// hasWrittenRows is set if the node may store versions of awaited rows. They reflect the erasures through erasedThrough.
	hasWrittenRows bool
	erasedThrough  txn.Seal

	// Checkpoints leave out the remaining fields.
	sourceZone int
	session    importSession
}

// importSession is a sequence of pages from one node. It starts without rows, because the source knows nothing of the
// rows that were deleted before it.
type importSession struct {
	// deletion removes the rows of earlier sessions.
	deletion *rowDeletion
	// header is that of the next request. Its importID is 0 until deletion has ended.
	header               pageHeader
	requestedAt, heardAt txn.Time
	isAnswered           bool
	// isFollowing is set from the first page that has reached stageFollowing, and isCaughtUp if the last page has.
	isFollowing, isCaughtUp bool
}

func (m *Mover) hasPassedSwitch(home txn.Home) bool {
	return m.state.Phase == placement.Switched && m.Shards.GetFrontier(home).Era >= m.state.SwitchEra
}

func (m *Mover) advanceImport(now txn.Time, h *homeMove, i *bucketImport) {
	s := &i.session
	if m.Shards.IsDetached(h.home) {
		return
	}
	if s.header.importID == 0 && !m.tryStartSession(now, h.home, i) {
		return
	}
	isUrgent, timeout := m.hasPassedSwitch(h.home), sourceTimeout
	if !isUrgent && i.hasWrittenRows {
		timeout = copyingSourceTimeout
	}
	switch {
	case !s.isAnswered && now.HasElapsed(s.heardAt, timeout):
		i.sourceZone, *s = (i.sourceZone+1)%placement.ZonesPerRegion, importSession{}
	case s.isAnswered && !isUrgent && m.IsCheckpointUrgent() && !now.HasElapsed(s.requestedAt, sourceTimeout):
	case s.isAnswered && (isUrgent || !s.isCaughtUp) || now.HasElapsed(s.requestedAt, requestInterval):
		m.sendRequest(now, i, isUrgent)
	}
}

func (m *Mover) tryStartSession(now txn.Time, home txn.Home, i *bucketImport) bool {
	s := &i.session
	if i.hasWrittenRows {
		if s.deletion == nil {
			s.deletion = &rowDeletion{remaining: i.awaited}
		}
		if m.advanceDeletion(home, &s.deletion); s.deletion != nil {
			return false
		}
	}
	i.hasWrittenRows, i.erasedThrough = false, txn.Seal{}
	*s = importSession{header: pageHeader{copyEra: m.state.CopyEra, home: home, importID: m.Random.Uint64() | 1}, isAnswered: true, requestedAt: now}
	return true
}

func (m *Mover) sendRequest(now txn.Time, i *bucketImport, hasPassedSwitch bool) {
	s := &i.session
	w := s.header.encode()
	w.PutBool(hasPassedSwitch)
	if w.PutBool(!m.isReplaced(s.header.home)); s.header.exportID == 0 {
		codec.PutList(&w, i.awaited.Spans, txn.Span.Encode)
	}
	if s.isAnswered {
		s.heardAt = now
	}
	if !s.isCaughtUp {
		m.pageBudget--
	}
	s.requestedAt, s.isAnswered = now, false
	m.Send(message.Message{To: m.listSetNodes(i.sourceIndex)[i.sourceZone], Kind: message.BucketPageRequest, Public: w})
}

func (m *Mover) receiveReply(now txn.Time, header pageHeader, r *codec.Reader, personal []byte) error {
	h := &m.homes[header.home]
	m.trySettle(h)
	index := slices.IndexFunc(h.imports, func(i *bucketImport) bool {
		expected := i.session.header
		return expected == header || expected.importID == header.importID && expected.sequence == 0 && header.sequence == 0
	})
	if index < 0 || m.Shards.IsDetached(h.home) {
		return nil
	}
	i := h.imports[index]
	i.session.heardAt = now
	switch r.GetByte() {
	case replyUnknown:
		i.session = importSession{}
	case replyDeleted:
		m.failure = cmp.Or(m.failure, ErrMissedSwitch)
	case replyPage:
		values := codec.NewReader(personal)
		received := decodePage(r, &values, h.home)
		if err := errors.Join(r.Finish(), values.Finish()); err != nil {
			return err
		}
		header.sequence++
		i.session.header, i.session.isAnswered, i.session.isCaughtUp = header, true, received.stage >= stageFollowing
		// The budget does not apply to changed rows, which would accumulate at the source.
		if m.installPage(h, i, &received); !i.session.isCaughtUp && (m.pageBudget > 0 || i.session.isFollowing) {
			m.advanceImport(now, h, i)
		}
	}
	return r.Err()
}

func (m *Mover) installPage(h *homeMove, i *bucketImport, p *page) {
	rows := slices.DeleteFunc(p.rows, func(row storage.KeyVersion) bool {
		return !i.awaited.Overlaps(txn.Span{Start: row.Key}) || m.IsDiscarded(row.Key)
	})
	for index := range rows {
		// The source has relied on the reports of the other two zones. They have the values, and the backfill copies them.
		if rows[index].Personal.HasDiscarded() {
			rows[index].Personal = rows[index].Personal.RemoveLost()
		}
	}
	m.Shards.WriteForeignRows(h.home, rows)
	for _, row := range rows {
		m.Counters.CopiedRowCount++
		m.Counters.CopiedBytes += uint64(len(row.Key) + len(row.Row) + len(row.Personal))
	}
	i.hasWrittenRows, i.erasedThrough = i.hasWrittenRows || len(rows) > 0, txn.MaxSeal(i.erasedThrough, p.erasedThrough)
	if i.session.isFollowing = i.session.isFollowing || p.stage >= stageFollowing; p.stage < stageFinal {
		return
	}
	m.Shards.InheritDeletions(h.home, p.deletions)
	i.awaited.Spans = intersectSpans(i.awaited.Spans, p.pendingSpans)
	if p.stage == stageComplete {
		if !m.isReplaced(h.home) {
			m.Shards.AdjustDigest(h.home, m.state.SwitchEra, p.digest)
		}
		m.OnHandoff(p.outcomes)
		h.imports = slices.DeleteFunc(h.imports, func(other *bucketImport) bool { return other == i })
	}
	m.updateShards(h)
}

// intersectSpans returns the keys in both a and b. All three lists are sorted and disjoint.
func intersectSpans(a, b []txn.Span) (common []txn.Span) {
	for len(a) > 0 && len(b) > 0 {
		if slices.Compare(a[0].End, b[0].End) > 0 {
			a, b = b, a
		}
		span := a[0]
		if slices.Compare(span.Start, b[0].Start) < 0 {
			span.Start = b[0].Start
		}
		if a = a[1:]; !span.IsEmpty() {
			common = append(common, span)
		}
	}
	return common
}
