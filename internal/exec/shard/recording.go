package shard

import (
	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/changelog"
)

// recordingState tracks the eras in which a home's changes go to the change log.
type recordingState struct {
	// nextEra is the lowest era whose changelog.Selection has not been examined, and endEra follows the last that has selected the home.
	nextEra, endEra txn.Era
	hasValues       bool
}

// updateRecording starts the recorder before the frontier enters a selected era, and stops it after the last.
func (e *homeEngine) updateRecording() {
	if e.Changes.Output == nil {
		return
	}
	state, newestEra := &e.recording, e.Eras.GetNewestEra()
	isFirstUpdate, firstEra := state.nextEra == 0, max(state.nextEra, e.frontier.Era)
	for state.nextEra = firstEra; state.nextEra <= newestEra; state.nextEra++ {
		if selection := e.Changes.Select(e.Eras.GetSource(state.nextEra)); selection.Homes.Contains(e.home) {
			state.endEra, state.hasValues = state.nextEra+1, selection.HasValues
		}
	}
	// An import replaces the rows without their transactions.
	if e.frontier.Era >= state.endEra || e.frontier.Less(e.transfer.readableFrom) {
		if e.rows.recorder != nil || isFirstUpdate {
			e.Changes.Output(changelog.NewStopBatch(e.home))
			e.rows.recorder = nil
		}
		return
	}
	if e.rows.recorder == nil {
		e.rows.recorder, firstEra = changelog.NewRecorder(e.home, e.frontier, e.listRecordedBuckets(e.frontier.Era), e.Changes.Output), e.frontier.Era+1
	}
	for era := firstEra; era <= newestEra; era++ {
		e.rows.recorder.SetBuckets(era, e.listRecordedBuckets(era))
	}
	e.rows.recorder.HasValues = state.hasValues
}

// listRecordedBuckets returns the buckets whose writes this node executes in era.
func (e *homeEngine) listRecordedBuckets(era txn.Era) placement.BucketSet {
	return e.getZoneMap(era).CollectBuckets(e.Self)
}

// flushChanges ends a turn, which is when every unfinished transaction below the frontier is installed.
func (e *homeEngine) flushChanges() {
	if recorder := e.rows.recorder; recorder.TryStartFlush(e.now) {
		recorder.Advance(changelog.Cursor{Position: e.findLowestInstalled()}.GetCompleteSeal())
		recorder.Flush()
	}
}
