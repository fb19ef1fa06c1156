package shard

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
)

// A distributed transaction is cross-border, or spans several nodes of the zone. The Engine decides it, exchanges its inputs
// and evaluates it, without touching a home's state. Each home that has accepted it has a part, which installs
// the placeholders, gathers the inputs and applies the writes of that home. The transaction outlasts its parts, unless it detaches them.

// distributedState is what a transaction needs only in the Engine.
type distributedState struct {
	// accepted is the homes whose logs hold the record, and released those of them whose homeLink.released covers it.
	accepted, released txn.HomeSet
	// uncertified is the homes whose homeLink.uncertified holds it.
	uncertified txn.HomeSet
	verdicts    Verdicts
	// gathered is the homes whose parts have their inputs, and unfinished those whose parts have not finished.
	gathered, unfinished txn.HomeSet
	// parts is in the order of the homes, and so of their keys.
	parts []*part
	// status is set when the transaction is concluded, unless it has no outcome.
	status  Status
	results []byte
}

// trackDistributed adds t to the pending set, and holds it in each home that has not been released beyond it.
func (e *Engine) trackDistributed(t *transaction) {
	e.transactions[t.position] = t
	e.addRootCandidate(t)
	e.track(t)
	e.newestTrackedTime = max(e.newestTrackedTime, t.position.Time)
	e.claimEarlyInputs(t)
	for home := range (t.record.Homes &^ t.released).All() {
		e.links[home].held.push(t)
	}
}

// accept notes that the log of home has accepted t, and reports whether next is now the arrival of its part there. A cross-border
// record gets its part only when home is released to it, when the verdict of the home and often the decision are known.
func (e *Engine) accept(t *transaction, home txn.Home, next *arrival) (isForHome bool) {
	if t.accepted = t.accepted.With(home); len(next.section) > 0 {
		t.section = next.section
	}
	if next.section = nil; t.record.IsCrossBorder() {
		e.chargeAccepted(t, txn.NewHomeSet(home), 1)
		return false
	}
	next.part = t.addPart(home)
	return true
}

// chargeAccepted adds t to the homeLink.accepted of homes if sign is 1, and removes it if it is -1.
func (e *Engine) chargeAccepted(t *transaction, homes txn.HomeSet, sign int) {
	for home := range homes.All() {
		e.links[home].accepted.add(sign * e.estimatePendingBytes(len(t.encoded), len(t.keys)))
	}
}

func (t *transaction) addPart(home txn.Home) *part {
	added := &part{
		distributed: t, home: home, isCrossBorder: t.record.IsCrossBorder(), hasExchange: t.exchange != nil, inputs: t.inputs.Keys, verdicts: t.verdicts,
	}
	index, _ := slices.BinarySearchFunc(t.parts, home, func(p *part, home txn.Home) int { return cmp.Compare(p.home, home) })
	t.parts, t.unfinished = slices.Insert(t.parts, index, added), t.unfinished.With(home)
	return added
}

// receiveGathered schedules the transaction of p once all its parts have their inputs.
func (p *part) receiveGathered(e *Engine) {
	t := p.distributed
	t.gathered = t.gathered.With(p.home)
	if t.gathered == t.record.Homes && !t.isConcluded() {
		e.mergeLocalInputs(t)
		e.schedule(t)
	}
}

// mergeLocalInputs adds up the inputs of t's parts, which are suspended. They have filled t.inputs.Keys themselves.
func (e *Engine) mergeLocalInputs(t *transaction) {
	t.localInputs = localInputs{values: t.values[:0]}
	for _, p := range t.parts {
		inputs := &p.local.localInputs
		t.localSize.KeyBytes += inputs.localSize.KeyBytes
		t.localSize.SpanBytes += inputs.localSize.SpanBytes
		t.localSize.SpanRowCount += inputs.localSize.SpanRowCount
		t.spanRows, t.hasOmittedValues = append(t.spanRows, inputs.spanRows...), t.hasOmittedValues || inputs.hasOmittedValues
		for _, values := range inputs.values {
			t.retainValues(values)
		}
	}
	if e.isStreamed(t) {
		t.spanRows = nil
	}
}

func (e *Engine) gatherAndExecute(t *transaction) error {
	if t.gathered != t.record.Homes || e.postponeIfCheckpointOverdue(t) {
		return nil
	}
	if t.isValidated {
		return e.executeValidated(t)
	}
	if t.exchange != nil {
		if err := e.shareInputs(t); err != nil || t.isPaused() {
			return err
		}
		if !slices.Contains(t.exchange.writers, e.Self) {
			e.conclude(t, evaluation{})
			return nil
		}
		if !t.isTooLarge() && len(t.exchange.received) < len(t.exchange.readers)-1 {
			e.startDownloads(t)
			return nil
		}
		e.markInputsUsed(t)
	}
	return e.execute(t)
}

func (e *Engine) applyEvaluation(t *transaction, result evaluation) error {
	if result.status == 0 {
		e.demandExactRow(t, result.ambiguousIndex)
		return nil
	}
	// The effects may be in the memory of e.replay.
	e.replay = workspace.Replay{}
	if e.needsSlices(&result.writes) {
		return e.concludeInSlices(t, result)
	}
	e.conclude(t, result)
	return nil
}

// concludeInSlices concludes t once its parts may start their slices. They cannot wait for that one by one, because a
// checkpoint must not separate them.
func (e *Engine) concludeInSlices(t *transaction, result evaluation) error {
	if e.beginInstallation(t, phaseConcludedInSlices) {
		e.conclude(t, result)
	} else {
		t.nextStep = func() error { return e.concludeInSlices(t, result) }
	}
	return nil
}

// demandExactRow makes t wait for the exact row of a key. The key's owner also executes t, on the
// same interval, so it reaches this point too and sends its inputs again. That holds for an owner in
// any zone, because the adds that were not ambiguous are decided alike on every interval.
func (e *Engine) demandExactRow(t *transaction, index int) {
	if t.keys[index].owner != e.Self {
		e.statistics.AmbiguousAddCount++
		t.exchange.forgetInputs(t.keys[index].owner)
		return
	}
	if t.exchange != nil {
		t.exchange.sent = nil
	}
	home := t.record.Footprint.Keys[index].Key.GetHome()
	p := t.parts[slices.IndexFunc(t.parts, func(p *part) bool { return p.home == home })]
	t.gathered = t.gathered.Without(home)
	e.sendCommand(home, len(t.keys), func(engine *homeEngine) error {
		engine.demandExactRow(p.local, index)
		return nil
	})
}

// conclude tells the parts of t to apply result and finish. The zero evaluation ends t without an outcome.
func (e *Engine) conclude(t *transaction, result evaluation) {
	e.markConcluded(t)
	t.status, t.results = result.status, result.results
	isAwaited := t.isInstalling() || t.slot != noSlot || result.status != 0 && e.isResponder(t)
	for _, p := range t.parts {
		p.writes, p.isSliced, p.isAwaited = result.writes, t.isInstalling(), isAwaited
		if len(t.parts) > 1 {
			p.writes.keepHome(p.home)
		}
		e.sendPartCommand(p, p.writes.getLength(), p.conclude)
	}
	if t.unfinished == 0 {
		e.finishDistributed(t)
	}
}

// receiveFinished finishes the transaction of p once all its parts have. Its outcome comes only then, so that
// the next reconnaissance of its session finds the writes.
func (p *part) receiveFinished(e *Engine) {
	t := p.distributed
	if t.unfinished = t.unfinished.Without(p.home); t.unfinished == 0 {
		e.finishDistributed(t)
	}
}

func (e *Engine) finishDistributed(t *transaction) {
	if t.record.IsCrossBorder() {
		e.chargeAccepted(t, t.accepted&^t.released, -1)
	}
	if t.status != 0 {
		executed := e.buildExecution(t, t.status, t.results)
		e.recordExecution(&executed)
	}
	if t.exchange != nil {
		e.retainInputs(t)
		e.countUnsavedInputs(t)
	}
	delete(e.transactions, t.position)
	e.retire(t)
}
