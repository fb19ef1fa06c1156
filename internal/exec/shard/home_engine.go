package shard

import (
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/storage/personal"
)

// homeEngine is one home's shard. It executes the transactions that need no other home or node, and takes the home's
// part in the others. It works in turns, which Engine.Run or Engine.RunHome takes.
type homeEngine struct {
	home    txn.Home
	mailbox mailbox
	// publishedFrontier is a copy of frontier for goroutines that hold neither mutex nor the latch.
	publishedFrontier atomic.Pointer[txn.Seal]
	// These are the arguments of Engine.SetHasForeignRows and Engine.SetLacksRetainedRows.
	hasForeignRows, lacksRetainedRows atomic.Bool
	// delaysLog is the last result of Engine.IsPendingFull.
	delaysLog atomic.Bool
	// parkedMutex guards newlyParkedReads, which are those since the last turn.
	parkedMutex      sync.Mutex
	newlyParkedReads []parkedRead

	// mutex is held during a turn, and guards the remaining fields. Reads take only the latch of rows.
	mutex sync.Mutex
	scheduler
	rows *versionStore
	homeSettings
	nextTick homeTick
	// commands is the homeInput.commands of the current turn.
	commands []func(*homeEngine) error
	// frontier is the seal through which every record of the home is installed.
	frontier txn.Seal
	// arrivals is the records that have not been decoded yet. admittedCount and admittedBytes measure all earlier ones.
	arrivals                     []arrivalBatch
	admittedCount, admittedBytes int
	// held and queue are the decoded records that lie above frontier.
	held  transactionHeap
	queue installQueue
	// largeCount is the number of pending transactions for which hasManyKeys holds.
	largeCount    int
	pendingMemory pendingMemory
	// yielded is the suspended transactions that the next turn resumes.
	yielded     []*transaction
	spanWriters spanWriters
	// partlyInstalled is the transactions that have applied only some of their writes. The latch guards it.
	partlyInstalled []*transaction
	parkedReads     parkedReads
	digest          digestHistory
	eraHorizon      eraHorizon
	// oldestEra is a lower bound of the eras in which a transaction of the home may still execute.
	oldestEra txn.Era
	// lowestInstalled is the last result of findLowestInstalled.
	lowestInstalled                             txn.Position
	installedLimiter, reportLimiter, pinLimiter scanLimiter
	// collectedEpoch is the durable checkpoint at the last call of mayCollectVersions.
	collectedEpoch uint64
	// sliced is the part of the unsaved changes that slices made.
	sliced unsavedSize
	// cleanedBytes is the memory that has left the version log.
	cleanedBytes int
	transfer     transferState
	handoff      handoffState
	fetcher
	prefetchBuffers
	valueBuffer   personal.Values
	writeReporter writeReporter
	recording     recordingState
	// owedPins is the part of the last Snapshot that the home has yet to encode, or nil.
	owedPins *pinnedKeys

	// output is what the current turn will put in the mailbox.
	output homeOutput
	// hasCoveredRecords is set if the last turn left records that the frontier could have passed.
	hasCoveredRecords       bool
	isUnreadable, isStopped bool
}

func newHomeEngine(node *nodeState, home txn.Home) *homeEngine {
	e := &homeEngine{home: home}
	e.rows = newVersionStore(node.Storage, node.Limits, e.listReaders)
	e.scheduler = scheduler{nodeState: node, owner: e, localHomes: txn.NewHomeSet(home)}
	e.publishedFrontier.Store(&txn.Seal{})
	return e
}

func (e *homeEngine) setFrontier(frontier txn.Seal) {
	if frontier == e.frontier {
		return
	}
	published := frontier
	e.rows.latch.beginWrite()
	defer e.rows.latch.endWrite()
	e.frontier = frontier
	e.publishedFrontier.Store(&published)
}

// Turn is the result of RunHome.
type Turn struct {
	// HasMoreWork asks for another call of RunHome, and NeedsRun for one of Run.
	HasMoreWork, NeedsRun bool
}

// RunHome takes one turn of home, after Driver.StartHome.
func (e *Engine) RunHome(home txn.Home) Turn { return e.homes[home].takeTurn(true) }

// takeTurn handles the mailbox, and does a bounded amount of the work that is possible.
func (e *homeEngine) takeTurn(isStarted bool) Turn {
	e.barrier.RLock()
	defer e.barrier.RUnlock()
	e.lock()
	defer e.mutex.Unlock()
	e.runUnlessStopped(e.run)
	return e.publishOutput(isStarted)
}

// runUnlessStopped stops e if step fails, which may have left a transaction half installed.
func (e *homeEngine) runUnlessStopped(step func() error) {
	if !e.isStopped {
		// Every step may write below the frontier, also one that precedes the first turn.
		e.updateRecording()
		e.output.failure = step()
		e.isStopped = e.output.failure != nil
	}
}

func (e *homeEngine) run() error {
	if err := e.receiveInput(); err != nil {
		return err
	}
	// The input may have released a later era.
	e.updateRecording()
	e.rows.applyFills()
	if e.nextTick.isDue {
		e.tick(e.nextTick)
		e.nextTick = homeTick{}
	}
	if err := e.admitArrivals(e.InlineKeyCount); err != nil {
		return err
	}
	e.fetchUncheckedKeys()
	e.resumeYielded()
	if err := e.advanceFrontier(); err != nil {
		return err
	}
	if err := e.runReady(); err != nil {
		return err
	}
	e.reportWrites()
	e.flushChanges()
	e.retryParkedReads(e.now)
	e.reuseFinished()
	e.queue.reclaimRemoved()
	// This would keep the rows of the last transactions in memory.
	clear(e.covered)
	return nil
}

func (e *homeEngine) hasRemainingWork() bool {
	return e.hasCoveredRecords || len(e.arrivals) > 0 || len(e.yielded) > 0
}

// advanceFrontier releases the held records that the frontier can pass, or about InlineKeyCount keys of them.
func (e *homeEngine) advanceFrontier() error {
	frontier := e.findReachableFrontier()
	e.hasCoveredRecords = false
	for keyCount := 0; ; {
		lowest, isFound := e.findLowestHeld()
		if !isFound || !frontier.Covers(lowest) {
			break
		}
		if keyCount >= e.InlineKeyCount && lowest.GetSeal().Less(frontier) {
			frontier, e.hasCoveredRecords = lowest.GetSeal(), true
		}
		releasedKeyCount, err := e.releaseNext(frontier)
		if err != nil {
			return err
		}
		keyCount += releasedKeyCount
	}
	e.setFrontier(frontier)
	return nil
}

// findLowestHeld returns the lowest position in held and queue.
func (e *homeEngine) findLowestHeld() (lowest txn.Position, isFound bool) {
	if queued := e.queue.listRecords(); len(queued) > 0 {
		lowest, isFound = queued[0].position, true
	}
	if len(e.held) > 0 && (!isFound || e.held[0].position.Less(lowest)) {
		return e.held[0].position, true
	}
	return lowest, isFound
}

// countHeld returns the number of records in held and queue.
func (e *homeEngine) countHeld() int { return len(e.held) + len(e.queue.listRecords()) }

// releaseNext releases the next few records that frontier covers, in position order, and returns the number of their keys.
func (e *homeEngine) releaseNext(frontier txn.Seal) (keyCount int, _ error) {
	if queued := e.queue.listRecords(); len(queued) > e.SliceKeyCount {
		frontier = txn.MinSeal(frontier, queued[e.SliceKeyCount].position.GetSeal())
	}
	for _, t := range e.takeCovered(frontier) {
		queuedKeyCount, err := e.releaseQueued(t.position)
		if err != nil {
			return 0, err
		}
		keyCount += queuedKeyCount + len(t.keys) + seekKeyCount*len(t.record.Footprint.Spans)
		if err := e.release(t); err != nil {
			return 0, err
		}
		// Executing now keeps the chains of hot rows short.
		if err := e.runReady(); err != nil {
			return 0, err
		}
	}
	limit := frontier.GetLastPosition()
	if len(e.held) > 0 {
		limit = txn.MinPosition(limit, e.held[0].position)
	}
	queuedKeyCount, err := e.releaseQueued(limit)
	return keyCount + queuedKeyCount, err
}

// findReachableFrontier returns the highest seal up to released that covers no record which is undecoded or awaits a Fetch.
func (e *homeEngine) findReachableFrontier() txn.Seal {
	frontier := e.released
	for i := range e.arrivals {
		frontier = txn.MinSeal(frontier, e.arrivals[i].floor)
	}
	for _, fetch := range e.fetches {
		frontier = txn.MinSeal(frontier, fetch.limit)
	}
	return txn.MaxSeal(frontier, e.frontier)
}

// release handles a transaction whose position the frontier has reached.
func (e *homeEngine) release(t *transaction) error {
	if t.isFinished() {
		return nil
	}
	if t.record.IsCrossBorder() {
		if err := e.install(t); err != nil {
			return err
		}
		e.scheduleIfCommitted(t)
		return nil
	}
	// Nothing later has been released, so a transaction that finishes at once needs no placeholders.
	t.setPhase(phaseDirect)
	if err := e.advanceTransaction(t); err != nil || t.isFinished() {
		return err
	}
	return e.install(t)
}

// scheduleIfCommitted schedules t if it is installed and does not await the commit rule.
func (e *homeEngine) scheduleIfCommitted(t *transaction) {
	if t.phase == phaseInstalled && (!t.record.IsCrossBorder() || t.part.state == partCommitted) {
		t.setPhase(phaseCommitted)
		t.isValidated = t.isValidated || t.part != nil && t.part.isValidated
		e.schedule(t)
	}
}

func (e *homeEngine) gatherAndExecute(t *transaction) error {
	if e.postponeIfCheckpointOverdue(t) {
		return nil
	}
	if t.isSweep() {
		e.advanceSweep(t)
		return nil
	}
	if t.hasUnfetchedReads && !t.isValidated && e.tryFetchReads(t) {
		return nil
	}
	blocker, err := e.gatherKeys(t)
	if len(t.record.Footprint.Spans) > 0 && !t.isValidated && blocker == nil && err == nil && !t.isPaused() && !t.isTooLarge() {
		blocker, err = e.gatherSpans(t)
	}
	switch {
	case err != nil || t.isPaused():
		return err
	case blocker != nil:
		blocker.waiters, t.hasWaited = append(blocker.waiters, t), true
	case t.part != nil:
		e.reportGathered(t)
	default:
		return e.execute(t)
	}
	return nil
}

// finish removes the placeholders that t has not filled, and wakes what waits for it.
func (e *homeEngine) finish(t *transaction) {
	for i := 0; t.placeholderCount > 0; i++ {
		if c := t.keys[i].chain; c != nil {
			e.rows.removePlaceholder(c, t.position)
			t.placeholderCount--
		}
	}
	e.removeSpanWriter(t)
	e.removePartlyInstalled(t)
	for _, waiter := range t.waiters {
		e.schedule(waiter)
	}
	if e.hasManyKeys(t) {
		e.largeCount--
	}
	e.pendingMemory.add(t, -t.chargedBytes)
	e.retire(t)
}
