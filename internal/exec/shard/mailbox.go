package shard

import (
	"cmp"
	"sync"
	"sync/atomic"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// mailbox carries everything that passes between the Engine and a running homeEngine. Its mutex is held only to move values.
type mailbox struct {
	mutex sync.Mutex
	input homeInput
	// hasInput is set if input has changed since the start of the last turn.
	hasInput bool
	// isStarted is set from Driver.StartHome until RunHome reports no more work.
	isStarted bool
	output    homeOutput
	summary   homeSummary
	// hasOutput is set if the Engine has not collected the last turn.
	hasOutput atomic.Bool
}

// homeInput is what the Engine has sent to a home.
type homeInput struct {
	homeSettings
	tick     homeTick
	arrivals []arrivalBatch
	// commands run in order, and may overtake arrivals.
	commands []func(*homeEngine) error
	// parts is those whose rows commands use. It serves only for prefetching.
	parts []*part
}

// homeSettings is the part of homeInput of which only the newest value matters.
type homeSettings struct {
	now txn.Time
	// released is homeLink.released.
	released txn.Seal
	// otherUnsaved is the unsaved changes of all other homes.
	otherUnsaved unsavedChanges
}

// homeOutput is what a home has sent to the Engine.
type homeOutput struct {
	executions []execution
	reports    []func(*Engine)
	// isUrgent is set if some transaction or client waits for the Engine to collect the output.
	isUrgent bool
	failure  error
}

// moveTo appends o to destination, and empties it.
func (o *homeOutput) moveTo(destination *homeOutput) {
	moveElements(&destination.executions, &o.executions)
	moveElements(&destination.reports, &o.reports)
	destination.failure = cmp.Or(destination.failure, o.failure)
	o.isUrgent, o.failure = false, nil
}

// moveElements appends source to destination, and empties it. Both keep a buffer.
func moveElements[T any](destination, source *[]T) {
	if len(*destination) == 0 {
		*destination, *source = *source, *destination
		return
	}
	*destination = append(*destination, *source...)
	clearBuffer(source)
}

// clearBuffer empties buffer, and keeps its memory unless that is large.
func clearBuffer[T any](buffer *[]T) {
	clear(*buffer)
	*buffer = (*buffer)[:0]
	if cap(*buffer) > 2*maxFreeCount {
		*buffer = nil
	}
}

// receiveInput takes the input from the mailbox, and runs its commands.
func (e *homeEngine) receiveInput() error {
	box := &e.mailbox
	box.mutex.Lock()
	moveElements(&e.commands, &box.input.commands)
	e.nextTick = cmp.Or(box.input.tick, e.nextTick)
	moveElements(&e.arrivals, &box.input.arrivals)
	moveElements(&e.commandParts, &box.input.parts)
	e.homeSettings, box.input.tick, box.hasInput = box.input.homeSettings, homeTick{}, false
	box.mutex.Unlock()
	e.prefetchCommandParts()
	defer clearBuffer(&e.commands)
	for _, command := range e.commands {
		if err := command(e); err != nil {
			return err
		}
	}
	return nil
}

// report has the Engine call receive after this turn.
func (e *homeEngine) report(isUrgent bool, receive func(*Engine)) {
	e.output.reports, e.output.isUrgent = append(e.output.reports, receive), e.output.isUrgent || isUrgent
}

// publishOutput ends a turn. isStarted is set if the turn is one of RunHome.
func (e *homeEngine) publishOutput(isStarted bool) Turn {
	e.reportJobs()
	box, summary := &e.mailbox, e.buildSummary()
	box.mutex.Lock()
	defer box.mutex.Unlock()
	turn := Turn{HasMoreWork: !e.isStopped && (box.hasInput || e.hasRemainingWork()), NeedsRun: e.output.isUrgent || e.delaysLog.Load() || e.output.failure != nil}
	e.output.moveTo(&box.output)
	box.summary = summary
	box.hasOutput.Store(true)
	if isStarted {
		box.isStarted = turn.HasMoreWork
	}
	return turn
}
