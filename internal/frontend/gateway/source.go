package gateway

import (
	"bytes"
	"cmp"
	"time"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/smallmap"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/readclient"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/admission"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
)

// A scan's pages grow, so that a small LIMIT reads little and a long scan sends few messages.
const (
	firstPageRowCount = 16
	maxPageRowCount   = 1024
)

// source reads the shards of this zone for one execution. It implements workspace.PersonalSource.
type source struct {
	session *session
	era     *eraState
	// snapshot is nil in reconnaissance, which guesses from the newest executed versions.
	snapshot *snapshot
	// guesses is nil unless snapshot is.
	guesses *guessedRows
	// newest is the newest version examined.
	newest   txn.Position
	isDryRun bool
	// hasReadRows excludes the catalog. isOutdated fails further reads, since the session knows of a commit above the snapshot.
	hasReadRows, isOutdated bool
	// hasReadSlots is set by a read of pg_replication_slots.
	hasReadSlots bool
	// values holds the personal values of the rows read by the current statement.
	values shard.PersonalIndex
	// missingValues holds the error for each reference whose value one of those rows lacks. Another row may have the
	// same reference with its value.
	missingValues map[txn.Reference]error
	// origins maps references to the keys that they were read from while recordOrigins was set. It is
	// set while a statement writes, because a later read may get such a reference from the write buffer.
	origins       smallmap.Map[txn.Reference, txn.Key]
	recordOrigins bool
	// samples is nil outside an interactive transaction.
	samples *erasureguard.Samples
	// nextLookups is for the next Scan. prefetched holds their rows by key until that scan ends, so no
	// personal value outlasts its statement there.
	nextLookups kv.Lookups
	prefetched  map[string]*readclient.SpeculativeRead
	readAheadState
	// preview is nil unless the source belongs to one.
	preview *preview
}

// newRequest returns the request for span, once the snapshot is valid for its home.
func (src *source) newRequest(span txn.Span, flags kv.Flags) (shard.ReadRequest, error) {
	request := shard.ReadRequest{Span: span, Mode: shard.ReadGuessing, IsReverse: flags&kv.Reverse != 0, Limit: firstPageRowCount}
	if err := src.session.gateway.checkNotDiverged(txn.NewHomeSet(span.Start.GetHome())); err != nil {
		return request, err
	}
	isOwnHome := span.Start.GetHome() == src.session.gateway.region
	request.WithPersonal = isOwnHome && (flags&kv.WithPersonal != 0 || src.recordOrigins)
	if request.WithPersonal && src.session.precedesRepetitions {
		if err := src.awaitRepetitions(); err != nil {
			return request, err
		}
	}
	if src.snapshot == nil {
		if isOwnHome {
			// The session's last write may have been acknowledged before its owners installed it.
			request.Position = src.session.token
		}
		if src.session.writer.staleGuessHomes.Contains(span.Start.GetHome()) {
			request.Position = txn.MaxPosition(request.Position, src.session.writer.staleGuessPosition)
			// The era selects the owners.
			return request, src.session.awaitEra(request.Position.Era)
		}
		return request, nil
	}
	if err := src.coverHome(span.Start.GetHome()); err != nil {
		return request, err
	}
	request.Position, request.Mode = src.snapshot.position, src.snapshot.mode
	if request.WithPersonal && flags&kv.WithPersonal != 0 {
		var err error
		if request.Barrier, err = src.getErasureBarrier(); err == nil && request.Barrier.Era > src.era.number {
			err = src.checkNotDropped(span.Start.GetRelation(), request.Barrier.Era)
		}
		return request, err
	}
	return request, nil
}

func (src *source) examineGlobal(key txn.Key) error {
	if err := src.session.gateway.checkNotDiverged(txn.NewHomeSet(txn.Global)); err != nil {
		return err
	}
	if src.snapshot != nil {
		if err := src.coverHome(txn.Global); err != nil {
			return err
		}
	}
	src.newest = txn.MaxPosition(src.newest, src.era.global.GetModifiedAt(key.GetRelation()))
	return nil
}

// Get implements workspace.Source.
func (src *source) Get(key txn.Key, flags kv.Flags) (row.Row, error) {
	if err := src.noteRowRead(key); err != nil {
		return nil, err
	}
	if flags&kv.DeclareOnly != 0 {
		return nil, nil
	}
	if key.GetHome() == txn.Global {
		if err := src.examineGlobal(key); err != nil {
			return nil, err
		}
		return src.era.global.Get(key, flags)
	}
	found, err := src.getHomedVersion(key, flags)
	return found.Row, err
}

// readCommittedRow implements sql.Environment.ReadCommittedRow for a key outside home Global.
func (s *session) readCommittedRow(key txn.Key) (row.Row, txn.Position, error) {
	if s.source == nil || !s.source.isDryRun {
		return nil, txn.Position{}, nil
	}
	found, err := s.source.getHomedVersion(key, 0)
	return found.Row, found.Position, err
}

func (src *source) getHomedVersion(key txn.Key, flags kv.Flags) (shard.KeyVersion, error) {
	request, err := src.newRequest(txn.Span{Start: key}, flags)
	if err != nil {
		return shard.KeyVersion{}, err
	}
	if flags&kv.ForErasureCheck != 0 && (src.snapshot == nil || !request.Position.Less(request.Barrier.GetLastPosition())) {
		return shard.KeyVersion{}, nil
	}
	if flags&kv.ExpectAbsent != 0 && src.pages.isAbsent(src.session.gateway.getOwner(&request), &request) {
		// An observation is better than an assumption.
		flags &^= kv.ExpectAbsent
	}
	found, isKnown := src.guesses.find(&request, flags)
	if !isKnown {
		page, err := src.readPoint(&request)
		if err != nil {
			return shard.KeyVersion{}, err
		}
		src.guesses.observePoint(key, &page)
		if len(page.Rows) > 0 {
			found = page.Rows[0]
		}
		if err := src.chargeMemory(src.guesses.add(&request, found)); err != nil {
			return shard.KeyVersion{}, err
		}
	}
	if found.Row != nil {
		err = src.retainValues(&found, flags)
	}
	return found, err
}

// scanCursor is one node's part of a scan.
type scanCursor struct {
	owner       txn.NodeID
	request     shard.ReadRequest
	rows        []shard.KeyVersion
	isExhausted bool
	// prefetchedCount is the leading rows whose lookups have been prefetched.
	prefetchedCount int
	pace            admission.ScanPace
}

func (cursor *scanCursor) acceptPage(page *shard.ReadResult, guesses *guessedRows) {
	guesses.observeScanPage(cursor.request.Span.Start.GetHome(), page)
	cursor.rows, cursor.request.Limit = page.Rows, min(4*cursor.request.Limit, maxPageRowCount)
	cursor.isExhausted = page.Resume == nil
	if !cursor.isExhausted {
		cursor.request.Span = page.GetRemainingSpan(cursor.request.Span, cursor.request.IsReverse)
	}
}

// Scan implements workspace.Source.
func (src *source) Scan(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	if err := src.noteRowRead(span.Start); err != nil {
		return err
	}
	if src.guesses.isObserving() && flags&kv.Untracked == 0 {
		return src.guesses.observations.ObserveScan(src.scanOwners, span, flags, visit)
	}
	if src.guesses != nil && flags&kv.Untracked != 0 {
		return src.guesses.scanFromGuessedRow(src.scanOwners, span, flags, visit)
	}
	return src.scanOwners(span, flags, visit)
}

// scanOwners merges the rows of the nodes that own part of span.
func (src *source) scanOwners(span txn.Span, flags kv.Flags, visit workspace.Visitor) error {
	lookups := src.nextLookups
	if lookups.BuildKey != nil {
		src.nextLookups = kv.Lookups{}
		defer func() { src.prefetched = nil }()
	}
	if span.Start.GetHome() == txn.Global {
		if err := src.examineGlobal(span.Start); err != nil {
			return err
		}
		return src.era.global.Scan(span, flags, visit)
	}
	request, err := src.newRequest(span, flags)
	if err != nil {
		return err
	}
	cursors := make([]scanCursor, 0, 1)
	for _, owner := range src.session.gateway.listOwners(&request) {
		cursors = append(cursors, scanCursor{owner: owner, request: request})
	}
	if len(cursors) > 1 {
		if err := src.prefetchFirstPages(cursors); err != nil {
			return err
		}
	}
	return src.mergeCursors(cursors, lookups, flags, visit)
}

func (src *source) mergeCursors(cursors []scanCursor, lookups kv.Lookups, flags kv.Flags, visit workspace.Visitor) error {
	for {
		var next *scanCursor
		for i := range cursors {
			cursor := &cursors[i]
			if err := src.fillCursor(cursor); err != nil {
				return err
			}
			if len(cursor.rows) > 0 && (next == nil || (bytes.Compare(cursor.rows[0].Key, next.rows[0].Key) < 0) != cursor.request.IsReverse) {
				next = cursor
			}
		}
		if next == nil {
			return nil
		}
		if lookups.BuildKey != nil {
			if next.prefetchedCount == 0 {
				next.prefetchedCount = min(len(next.rows), src.selectPrefetchCount())
				if err := src.prefetchRows(lookups, next.rows[:next.prefetchedCount]); err != nil {
					return err
				}
			}
			next.prefetchedCount--
		}
		found := &next.rows[0]
		next.rows = next.rows[1:]
		if src.guesses != nil {
			src.guesses.readSize.AddSpanRow(found.Key, len(found.Row))
		}
		if err := src.retainValues(found, flags); err != nil {
			return err
		}
		if proceed, err := visit(found.Key, found.Row); err != nil || !proceed {
			return err
		}
	}
}

// fillCursor reads pages until cursor has a row or is exhausted.
func (src *source) fillCursor(cursor *scanCursor) error {
	for len(cursor.rows) == 0 && !cursor.isExhausted {
		page, err := src.readPage(cursor.owner, &cursor.request)
		if err != nil {
			return err
		}
		if cursor.acceptPage(&page, src.guesses); !cursor.isExhausted {
			if src.session.isClient && src.preview == nil {
				err = src.session.yieldToRequests(&cursor.pace)
			}
			if err = cmp.Or(err, src.session.checkDeadline()); err != nil {
				return err
			}
		}
	}
	return nil
}

// readPage returns the page that owner serves for request.
func (src *source) readPage(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error) {
	switch {
	case src.preview != nil:
		return src.preview.readPage(owner, request)
	case !src.session.gateway.isReadInline(owner) && src.running.transaction != nil && isFirstPage(request):
		return src.readRemotePage(owner, request)
	default:
		return src.awaitPage(owner, request)
	}
}

// awaitPage asks owner until it serves request, or until waiting longer is pointless.
func (src *source) awaitPage(owner txn.NodeID, request *shard.ReadRequest) (shard.ReadResult, error) {
	s, g := src.session, src.session.gateway
	home := request.Span.Start.GetHome()
	var blockedSince time.Time
	hadReachedRead := false
	for {
		page, err := s.reader.sendReadOutsideQuarantine(owner, request)
		if src.skipQuarantinedErasure(request, &page) {
			continue
		} else if err != nil {
			return page, err
		}
		if page.Status == shard.ReadTooOld && src.snapshot != nil && (request.Mode == shard.ReadWithoutWaiting || src.snapshot.isFixed) {
			page = s.reader.readFromReplicas(owner, request, page)
		}
		if page.Status == shard.ReadTooOld && src.snapshot != nil && src.snapshot.isFixed {
			if page, err = src.readAcrossSwitch(owner, *request, page); err != nil {
				return page, err
			}
		}
		switch page.Status {
		case shard.ReadServed:
			src.newest = txn.MaxPosition(src.newest, page.Position)
			return page, nil
		case shard.ReadTooOld:
			if src.snapshot != nil {
				return page, src.snapshot.replaceTooOld(page.Position)
			}
			// Without a snapshot, request.Position is only a lower bound, so the owner's frontier replaces it.
			owner, err = src.raiseGuess(owner, request, page.Position)
		case shard.ReadBehind:
			if hadReachedRead {
				owner = g.replaceLaggingOwner(owner, request)
			}
			hadReachedRead, err = g.hasReachedRead(request), g.checkReachable(home)
		case shard.ReadBlocked:
			if request.Mode == shard.ReadWithoutWaiting && !request.Position.Less(page.Position) {
				return page, src.snapshot.restartBelow(page.Position)
			}
			if blockedSince.IsZero() {
				blockedSince = g.Now()
			} else if g.measureSince(blockedSince) >= unavailableAfter && g.isAnyHomeUnreachable() {
				// The node that would publish the row's quarantine may be down.
				err = g.newQuarantineError(home)
			}
		case shard.ReadFailed:
			// A read at a position has one answer, so the next zone can give it.
			if replicas := g.Topology.ListBucketReplicas(owner); len(replicas) > 0 && owner != g.Self {
				owner = replicas[0]
			} else {
				err = sqlerr.New(sqlerr.HomeUnavailable, "the node that stores this part of home %q cannot read it", g.Topology.GetHomeName(home))
			}
		}
		if err == nil {
			err = s.checkDeadline()
		}
		if err != nil {
			return page, err
		}
	}
}

// sendRead returns owner's answer to request, after a bounded wait for a final one.
func (r *snapshotReader) sendRead(owner txn.NodeID, request *shard.ReadRequest) (page shard.ReadResult, err error) {
	g := r.gateway
	if owner != g.Self {
		if err := r.checkDeadline(); err != nil {
			return page, err
		}
		queueRead := g.Reads.QueueRead
		if request.Mode == shard.ReadGuessing && isSwitchedOn(switchDeferFetches) {
			queueRead = g.Reads.QueueDeferrableRead
		}
		if queueRead(g.ReadClock(), owner, request, r.readResults.put) {
			r.scheduleReadFlush()
		}
		return r.readResults.receive()
	}
	page, isFinal := g.Executor.TryReadOrPark(request, r.readResults.putZero)
	if !isFinal {
		if _, err = r.readResults.receive(); err == nil {
			page, _ = g.Executor.TryRead(request)
		}
		if err == nil && page.Status == shard.ReadServed {
			// Each of many rows may be served after a wait.
			err = r.checkDeadline()
		}
	}
	return page, err
}

// scheduleReadFlush sends the queued reads once the sessions that are ready now have queued theirs.
func (r *snapshotReader) scheduleReadFlush() {
	if r.task == nil {
		r.gateway.Reads.Flush()
		return
	}
	if r.readFlush == nil {
		r.readFlush = r.task.NewCallback(r.gateway.Reads.Flush)
	}
	r.readFlush.Wake()
}

func (src *source) chargeMemory(byteCount int) error { return src.session.callMemory.Grow(byteCount) }

func (src *source) retainValues(found *shard.KeyVersion, flags kv.Flags) error {
	if found.Key.GetHome() != src.session.gateway.region {
		return nil
	}
	byteCount, isResolvable := 0, flags&kv.WithPersonal != 0
	if isResolvable {
		if err := src.completeValues(found); err != nil {
			return err
		}
		byteCount += len(found.Personal)
		src.values.Add(found.Personal)
		if src.snapshot == nil && len(found.Personal) > 0 {
			src.session.writer.beginCopy()
		}
	}
	if src.samples != nil && (isResolvable || src.recordOrigins) {
		src.samples.AddRow(found, isResolvable)
	}
	if src.recordOrigins {
		for reference := range found.Personal.All() {
			src.origins.Put(reference, found.Key)
			byteCount += entryOverheadBytes
		}
	}
	return src.chargeMemory(byteCount)
}

// Resolve implements workspace.PersonalSource.
func (src *source) Resolve(reference txn.Reference) ([]byte, bool) {
	value, isFound := src.values.Find(reference)
	if key, isKnown := src.origins.Get(reference); !isFound && isKnown {
		// Reading it again is what shows that the value has not been erased since.
		if _, err := src.Get(key, kv.WithPersonal); err == nil {
			value, isFound = src.values.Find(reference)
		}
	}
	if src.missingValues[reference] != nil {
		return nil, false
	}
	return value, isFound
}
