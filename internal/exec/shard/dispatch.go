package shard

import (
	"cmp"
	"iter"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// homeLink is what the Engine keeps about one home.
type homeLink struct {
	seals []txn.Seal // by partition
	// released is the seal up to which the home may advance its frontier. Its mailbox has had every record through it.
	released txn.Seal
	// eraEnds holds, in ascending order, the frontiers that were the last before an unknown era.
	eraEnds []txn.Seal
	// held is the distributed transactions that name the home and lie above released.
	held transactionHeap
	// uncertified is the released cross-border transactions that await the home's certificate.
	uncertified []uncertifiedTransaction
	// hasNewEvidence is set if a batch, a certificate or a view may have certified one of them.
	hasNewEvidence bool
	// hasConcludedUncertified is set if uncertified may hold a concluded transaction.
	hasConcludedUncertified bool
	// accepted measures the cross-border records of the home's log that lie above released, and so have no part yet.
	accepted pendingSize
	// unreleasedCount is accepted.count after the last Run.
	unreleasedCount int
	// sentCount and sentBytes measure the records that the home has been sent.
	sentCount, sentBytes int

	// summary is from the last turn that has been collected, and collected is the buffer for its output.
	summary   homeSummary
	collected homeOutput
	digest    Digest
	// isOverBound is set if the last IsPendingFull found too many installed transactions.
	isOverBound bool
	// handoffEra is the era of SetAwaitedRows.
	handoffEra txn.Era
	cacheShare
	// tick goes with the next turn, and tickedAt is when the last one went.
	tick     homeTick
	tickedAt txn.Time

	// needsTurn is set if the home has been sent something since its last turn was arranged. turnKeyCount estimates that work.
	needsTurn    bool
	turnKeyCount int
	// hasRemainingWork is set if the next Run must arrange another turn.
	hasRemainingWork bool
}

// sendCommand has home run command, which costs as much as keyCount keys, in its next turn.
func (e *Engine) sendCommand(home txn.Home, keyCount int, command func(*homeEngine) error) {
	e.updateInput(home, keyCount, func(input *homeInput) { input.commands = append(input.commands, command) })
}

// sendPartCommand is sendCommand for a command that uses the rows of p.
func (e *Engine) sendPartCommand(p *part, keyCount int, command func(*homeEngine) error) {
	e.updateInput(p.home, keyCount, func(input *homeInput) {
		input.commands, input.parts = append(input.commands, command), append(input.parts, p)
	})
}

func (e *Engine) updateInput(home txn.Home, keyCount int, update func(*homeInput)) {
	link, box := &e.links[home], &e.homes[home].mailbox
	link.needsTurn, link.turnKeyCount = true, link.turnKeyCount+keyCount
	box.mutex.Lock()
	defer box.mutex.Unlock()
	update(&box.input)
}

// dispatchTurns arranges a turn for each home that needs one, and reports whether it has taken any itself.
func (e *Engine) dispatchTurns(now txn.Time, mayStartHomes bool) (hasRunTurns bool) {
	var inline txn.HomeSet
	for home := range e.localHomes.All() {
		if e.links[home].needsTurn && !e.tryDelegateTurn(home, now, mayStartHomes) {
			inline = inline.With(home)
		}
	}
	// Clients wait for the region's own home.
	if inline.Contains(e.region) {
		e.takeInlineTurn(e.region)
	}
	for home := range inline.Without(e.region).All() {
		e.takeInlineTurn(home)
	}
	return inline != 0
}

// tryDelegateTurn completes the input of home, and reports whether RunHome will handle it. A short turn costs less
// than waking a goroutine for it.
func (e *Engine) tryDelegateTurn(home txn.Home, now txn.Time, mayStartHome bool) bool {
	link, box := &e.links[home], &e.homes[home].mailbox
	settings := homeSettings{now: now, released: link.released, otherUnsaved: e.measureUnsavedOf(e.localHomes.Without(home))}
	isLong := mayStartHome && (link.turnKeyCount > e.InlineTurnKeyCount>>e.offloadLevel || link.summary.hasLargeTransactions)
	link.needsTurn, link.turnKeyCount = false, 0

	box.mutex.Lock()
	if link.tick.isDue {
		box.input.tick, link.tick, link.tickedAt = link.tick, homeTick{}, now
	}
	wasStarted := box.isStarted
	box.input.homeSettings, box.hasInput, box.isStarted = settings, true, wasStarted || isLong
	box.mutex.Unlock()
	if isLong && !wasStarted {
		e.StartHome(home)
	}
	return isLong || wasStarted && mayStartHome
}

func (e *Engine) takeInlineTurn(home txn.Home) {
	turn := e.homes[home].takeTurn(false)
	if turn.HasMoreWork {
		e.links[home].hasRemainingWork = true
		e.links[home].turnKeyCount += e.InlineKeyCount
	}
	e.collectOutput(home)
}

func (e *Engine) collectOutputs() {
	for home := range e.localHomes.All() {
		e.collectOutput(home)
	}
}

// collectOutput handles what the turns of home have put in its mailbox.
func (e *Engine) collectOutput(home txn.Home) {
	link, box := &e.links[home], &e.homes[home].mailbox
	if !box.hasOutput.Load() {
		return
	}
	output := &link.collected
	box.mutex.Lock()
	box.output.moveTo(output)
	link.summary = box.summary
	box.hasOutput.Store(false)
	box.mutex.Unlock()

	e.failure = cmp.Or(e.failure, output.failure)
	for i := range output.executions {
		e.recordExecution(&output.executions[i])
	}
	for _, receive := range output.reports {
		receive(e)
	}
	clearBuffer(&output.executions)
	clearBuffer(&output.reports)
}

// PauseHomes calls action, which must not call Run, while no home takes a turn. Before that, the homes run their commands
// and the Engine collects their outputs. So no distributed transaction is finished in only some of its homes, unless
// it is being installed in slices.
func (e *Engine) PauseHomes(action func()) {
	if !e.isPaused {
		e.barrier.Lock()
		e.isPaused = true
		defer func() {
			e.isPaused = false
			e.barrier.Unlock()
		}()
	}
	e.drainMailboxes()
	action()
}

// drainMailboxes is called while the homes are paused.
func (e *Engine) drainMailboxes() {
	for _, home := range e.homes {
		home.settlePins()
		home.runUnlessStopped(home.receiveInput)
	}
	e.publishHomes()
}

// publishHomes collects the outputs and the summaries of the paused homes.
func (e *Engine) publishHomes() {
	for _, home := range e.homes {
		home.publishOutput(false)
		e.links[home.home].needsTurn = true
	}
	e.collectOutputs()
}

// lockHome waits for the current turn of home, and returns its engine. The caller unlocks its mutex.
func (e *Engine) lockHome(home txn.Home) *homeEngine {
	e.homes[home].lock()
	return e.homes[home]
}

// iterateLockedHomes yields the engines of homes in turn, each between two of its turns.
func (e *Engine) iterateLockedHomes(homes txn.HomeSet) iter.Seq[*homeEngine] {
	return func(yield func(*homeEngine) bool) {
		for home := range (homes & e.localHomes).All() {
			engine := e.lockHome(home)
			proceed := yield(engine)
			engine.mutex.Unlock()
			if !proceed {
				return
			}
		}
	}
}

// Stop waits for the turns in progress. No home executes a transaction or answers a read afterwards.
func (e *Engine) Stop() {
	for home := range e.iterateLockedHomes(e.localHomes) {
		home.isStopped = true
		home.setReadable(false)
	}
}
