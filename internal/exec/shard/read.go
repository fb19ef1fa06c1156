package shard

import (
	"bytes"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard/versionlog"
	"github.com/domicile-db/domicile/internal/storage"
)

const (
	// maxParkedTime is how long a read waits before it is answered with the reason. The gateway then
	// checks its deadline and asks again, so abandoned reads do not accumulate.
	maxParkedTime = 200 * time.Millisecond
	// maxPageBytes ends a page early.
	maxPageBytes = 1 << 20
)

// ReadMode says what a read does about a pending version.
type ReadMode uint8

const (
	// ReadWaiting waits for it.
	ReadWaiting ReadMode = iota
	// ReadWithoutWaiting reports ReadBlocked at once, so that the reader can go below it.
	ReadWithoutWaiting
	// ReadGuessing ignores it: it returns the newest executed versions, once the frontier has reached Position.
	ReadGuessing
	// ReadChecksum waits for it, but for the frontier only up to Barrier, and then reads at the lower of the frontier and Position.
	// It returns no rows, but their checksum plus the digest of home Global in the era of Barrier.
	ReadChecksum
	// ReadErasureTrace waits like ReadWaiting, and returns no rows. ReadResult.Position is zero only if no erasure from the era of Position
	// on has reached the key. It exists from cluster version 5.
	ReadErasureTrace
	// ReadSize waits for nothing, and returns storage.Reader.EstimateBytes in ReadResult.ValueBytes. It exists from cluster version 6.
	ReadSize
)

// ReadRequest asks for this node's rows in a span at a snapshot position.
type ReadRequest struct {
	// Span is the single key Span.Start if Span.End is nil.
	Span     txn.Span
	Position txn.Position
	// Barrier makes the read wait until every erasure in Span at or below it has executed.
	Barrier                 txn.Seal
	Mode                    ReadMode
	IsReverse, WithPersonal bool
	// Limit bounds the keys examined in a span. It is at least 1.
	Limit int
	// WithPendingPrograms applies to a guessing read of one key.
	WithPendingPrograms bool
	// SkippedPositions names pending transactions that the read treats as if they wrote nothing.
	SkippedPositions []txn.Position
	// RowBuffer is empty. ReadResult.Rows may use its capacity. It is not sent to other nodes.
	RowBuffer []storage.KeyVersion
}

// ReadStatus says whether a read was served.
type ReadStatus uint8

const (
	// ReadServed means that the result has rows, or that there are none.
	ReadServed ReadStatus = iota
	// ReadBehind means that the home's log has not reached the position on this node, or that another node's read has
	// waited for a pending transaction while this node awaits a checkpoint.
	ReadBehind
	// ReadBlocked means that the transaction at ReadResult.Position is pending on the next row.
	ReadBlocked
	// ReadTooOld means that a version that the position needs has been collected, or that its bucket has moved.
	// ReadResult.Position is then the home's frontier on this node.
	ReadTooOld
	// ReadFailed means that this node could not read its storage, or has not caught up.
	ReadFailed
)

// ReadResult is one page of rows.
type ReadResult struct {
	Status ReadStatus
	Rows   []storage.KeyVersion
	// Resume is nil if the span is exhausted. Otherwise it is the first key that was not examined.
	Resume txn.Key
	// Position is the newest version examined, absent rows included, if Status is ReadServed.
	Position txn.Position
	// Provenance is set in modes ReadGuessing and ReadChecksum.
	Provenance workspace.Provenance
	// ValueBytes is the size of the personal values of the row of a guessing point read, even without WithPersonal.
	ValueBytes int
	// blocker is the transaction at Position, if Status is ReadBlocked.
	blocker *transaction
}

// parkedRead is a read whose answer is not final.
type parkedRead struct {
	request ReadRequest
	// deadline is 0 until the first turn after TryReadOrPark.
	deadline txn.Time
	// blocker is the transaction that it waits for, or nil if it waits for the frontier.
	blocker *transaction
	// wake tells the reader to ask again.
	wake func()
}

// TryReadOrPark is TryRead. If the answer is not final, a later turn calls wake exactly once: when TryRead
// may have a final answer, or after maxParkedTime. So the reading is done on the reader's goroutine.
func (e *Engine) TryReadOrPark(request *ReadRequest, wake func()) (ReadResult, bool) {
	return e.getHomeOf(request).tryReadOrPark(request, wake)
}

func (e *Engine) getHomeOf(request *ReadRequest) *homeEngine {
	return e.homes[request.Span.Start.GetHome()]
}

func (e *homeEngine) tryReadOrPark(request *ReadRequest, wake func()) (ReadResult, bool) {
	var result ReadResult
	var isFinal bool
	err := e.rows.readLatched(request, func(stored *storedPage) (isDone bool) {
		result, isFinal, isDone = e.buildResult(request, stored)
		if isDone && !isFinal && wake != nil {
			// Under the latch, so that the turn which ends the wait finds the read.
			e.parkRead(parkedRead{request: *request, blocker: result.blocker, wake: wake})
		}
		return isDone
	})
	if err != nil {
		return ReadResult{Status: ReadFailed}, true
	}
	return result, isFinal
}

// TryRead answers request from the current state, and reports whether that answer is final. If it
// is not, TryReadOrPark would park it. Any goroutine may call it at any time.
func (e *Engine) TryRead(request *ReadRequest) (ReadResult, bool) {
	return e.TryReadOrPark(request, nil)
}

func (e *homeEngine) parkRead(read parkedRead) {
	e.parkedMutex.Lock()
	defer e.parkedMutex.Unlock()
	e.newlyParkedReads = append(e.newlyParkedReads, read)
}

// collectParkedReads moves newlyParkedReads to parkedReads.
func (e *homeEngine) collectParkedReads() {
	e.parkedMutex.Lock()
	defer e.parkedMutex.Unlock()
	e.parkedReads = append(e.parkedReads, e.newlyParkedReads...)
	clear(e.newlyParkedReads)
	e.newlyParkedReads = e.newlyParkedReads[:0]
}

func (e *homeEngine) retryParkedReads(now txn.Time) {
	e.collectParkedReads()
	remaining := e.parkedReads[:0]
	for _, read := range e.parkedReads {
		if read.deadline == 0 {
			read.deadline = now.Add(maxParkedTime)
		}
		if now < read.deadline && (e.isBehind(&read.request) || read.blocker != nil && !read.blocker.isFinished()) {
			remaining = append(remaining, read)
		} else {
			read.wake()
		}
	}
	clear(e.parkedReads[len(remaining):])
	e.parkedReads = remaining
}

// SetReadable sets whether reads are answered. If not, all get ReadFailed, those that wait included.
func (e *Engine) SetReadable(isReadable bool) {
	for home := range e.iterateLockedHomes(e.localHomes) {
		home.setReadable(isReadable)
	}
}

func (e *homeEngine) setReadable(isReadable bool) {
	e.rows.latch.beginWrite()
	e.isUnreadable = !isReadable
	e.rows.latch.endWrite()
	if isReadable {
		return
	}
	e.collectParkedReads()
	for i := range e.parkedReads {
		e.parkedReads[i].wake()
	}
	e.parkedReads = nil
}

func (e *homeEngine) isBehind(request *ReadRequest) bool {
	return request.IsAhead(e.frontier) || e.handoff.isAwaited(request.Span, max(request.Position.Era, request.Barrier.Era))
}

// IsAhead reports whether a node whose log has reached frontier answers r with ReadBehind.
func (r *ReadRequest) IsAhead(frontier txn.Seal) bool {
	return !frontier.Covers(r.Position) && r.Mode != ReadChecksum || frontier.Less(r.Barrier)
}

// buildResult is TryRead under the latch. isDone is false if it needs stored, which is nil.
func (e *homeEngine) buildResult(request *ReadRequest, stored *storedPage) (_ ReadResult, isFinal, isDone bool) {
	if e.isUnreadable {
		return ReadResult{Status: ReadFailed}, true, true
	}
	if request.Mode == ReadSize {
		return ReadResult{ValueBytes: stored.getEstimatedBytes()}, true, stored != nil
	}
	if result, isAnswered := e.checkImportedRead(request); isAnswered {
		return result, result.Status == ReadTooOld, true
	}
	page := pageBuilder{request: *request, rows: e.rows, filter: e.buildRowFilter(request.Position.Era)}
	if e.isBehind(request) {
		return ReadResult{Status: ReadBehind}, false, true
	}
	currency := e.classifyRows(request)
	if currency == rowsGone {
		return ReadResult{Status: ReadTooOld, Position: e.frontier.GetLastPosition()}, true, true
	}
	if request.Mode == ReadGuessing {
		writer := e.findPartlyInstalledWriter(request)
		if page.isGuessExact = e.isAwaitingCheckpoint.Load(); page.isGuessExact && writer == nil {
			writer = e.findSpanWriter(request.Span, request.Position)
		}
		if writer != nil {
			page.markBlocked(writer)
			return page.result, false, true
		}
		if page.result.Provenance = e.startProvenance(request.Span); currency == rowsFrozen {
			page.result.Provenance = workspace.Provenance{HasPendingWrite: true}
		}
	} else {
		if request.Mode == ReadChecksum && !e.startChecksum(&page) {
			return ReadResult{Status: ReadTooOld, Position: e.frontier.GetLastPosition()}, true, true
		}
		if writer := e.findSpanWriter(request.Span, txn.MaxPosition(page.request.Position, request.Barrier.GetLastPosition()), request.SkippedPositions...); writer != nil {
			page.markBlocked(writer)
			// Going below a writer that lies above Position would not get past the barrier.
			return page.result, request.Mode == ReadWithoutWaiting && !request.Position.Less(writer.position), true
		}
	}
	if request.Mode == ReadErasureTrace {
		return e.readErasureTrace(request), true, true
	}
	if !page.addRows(stored) {
		return ReadResult{}, false, false
	}
	if page.result.Status == ReadTooOld {
		page.result.Position = e.frontier.GetLastPosition()
	}
	if page.result.Status == ReadServed {
		if request.Mode == ReadGuessing {
			page.finishChecksum()
			e.lowerFrontierBelowErasures(request, &page.result.Provenance)
		}
		e.handoff.examineInheritedDeletion(request, &page.result)
	}
	return page.result, page.result.blocker == nil || request.Mode == ReadWithoutWaiting, true
}

// pageBuilder accumulates the result of one request.
type pageBuilder struct {
	request             ReadRequest
	rows                *versionStore
	filter              rowFilter
	result              ReadResult
	keyCount, byteCount int
	// storedResume is storedPage.resume.
	storedResume txn.Key
	// isPinned is set if a pending transaction keeps the versions at the position from being collected.
	isPinned bool
	// isGuessExact makes a guessing read wait for the writers through its position, which every retry would miss again.
	isGuessExact bool
}

// addRows fills the page. It returns false if it needs stored, which is nil.
func (p *pageBuilder) addRows(stored *storedPage) bool {
	key := p.request.Span.Start
	if p.request.Span.End == nil {
		p.result.Rows = p.request.RowBuffer
		newest := p.rows.log.Use(key, p.rows.log.ComputeHash(key))
		switch {
		case newest != nil:
			p.add(newest, storage.KeyVersion{Key: key})
		case stored == nil:
			return false
		default:
			if !stored.omitsPersonal || !stored.rows[0].Row.HasReference() {
				p.rows.queueFill(&stored.rows[0])
			}
			p.add(nil, stored.rows[0])
		}
		return true
	}
	if !p.examine(p.rows.getTombstone(key)) {
		return true
	}
	if stored == nil {
		return false
	}
	p.storedResume = stored.resume
	if p.result.Rows = p.request.RowBuffer; p.result.Rows == nil {
		p.result.Rows = slices.Grow(stored.merged[:0], min(len(stored.rows), max(p.request.Limit, 1)))
		defer func() { p.result.Rows = stored.takeMergedRows(p.result.Rows) }()
	}
	p.examine(stored.deletion)
	merger := p.rows.openMerger(stored.span, p.request.IsReverse)
	defer p.rows.deleted.recordDeletions(stored.span, p.request.IsReverse, &merger.leading)
	for i := range stored.rows {
		if !merger.visitThrough(stored.rows[i], p.add) {
			return true
		}
	}
	merger.visitRest(p.add)
	return true
}

func (p *pageBuilder) markBlocked(writer *transaction) {
	p.result = ReadResult{Status: ReadBlocked, Position: writer.position, blocker: writer}
}

// examine notes that the result depends on the version at position. It fails if that is above the
// snapshot, which means that the version before it is gone.
func (p *pageBuilder) examine(position txn.Position) bool {
	if p.request.Mode != ReadGuessing && !p.isPinned && p.request.Position.Less(position) {
		p.result = ReadResult{Status: ReadTooOld}
		return false
	}
	p.result.Position = txn.MaxPosition(p.result.Position, position)
	return true
}

// add examines the next key, whose newest version is in the log or else in found, and reports whether the
// page has room for more.
func (p *pageBuilder) add(newest *versionlog.Entry, found storage.KeyVersion) bool {
	if p.keyCount > 0 && (p.keyCount >= p.request.Limit || p.byteCount >= maxPageBytes || bytes.Equal(found.Key, p.storedResume)) {
		p.result.Resume = found.Key
		return false
	}
	var ignored *chain
	switch {
	case p.filter.isForeign(found.Key):
		p.keyCount++
		return true
	case newest == nil:
	case p.isPinned:
		if p.rows.findChain(newest).isPendingAt(p.request.Position) {
			p.result.Status, p.result.Resume = ReadBlocked, found.Key
			return false
		}
		found.Version = p.rows.readResolved(newest, p.request.Position)
	case p.request.Mode == ReadGuessing && (!p.isGuessExact || !p.rows.findChain(newest).isPendingAt(p.request.Position)):
		found.Version, ignored = newest.GetVersion(), p.rows.findChain(newest)
	default:
		if blocker := p.rows.findChain(newest).findBlocker(p.request.Position); blocker != nil && !slices.Contains(p.request.SkippedPositions, blocker.position) {
			// The reader may need only the rows so far.
			if p.result.Resume = found.Key; p.keyCount == 0 {
				p.markBlocked(blocker)
			}
			return false
		}
		var isKnown bool
		if !p.request.WithPersonal && p.request.Mode != ReadGuessing && !p.request.Position.Less(newest.GetPosition()) {
			found.Version = newest.GetSharedVersion()
		} else if found.Version, isKnown = p.rows.readSnapshot(newest, p.request.Position); !isKnown ||
			p.request.WithPersonal && p.rows.mayOmitValues(newest, &found.Version, p.request.Position) {
			p.result = ReadResult{Status: ReadTooOld}
			return false
		}
	}
	if found.Row == nil && found.Position == (txn.Position{}) {
		found.Position = p.rows.getTombstone(found.Key)
	}
	if !p.examine(found.Position) {
		return false
	}
	p.keyCount++
	if p.request.Mode == ReadGuessing || p.request.Mode == ReadChecksum {
		p.addToChecksum(&found, ignored)
		found.Row = p.guessRow(ignored, found.Row)
	}
	if found.Row != nil && p.request.Mode != ReadChecksum {
		if p.result.ValueBytes += len(found.Personal); !p.request.WithPersonal {
			found.Personal = nil
		}
		p.byteCount += len(found.Key) + len(found.Row) + len(found.Personal)
		p.result.Rows = append(p.result.Rows, found)
	}
	return true
}
