package gateway

import (
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
)

// trial runs a transaction on rows that it might meet, to learn more keys. It has no effect on the transaction.
type trial struct {
	original *transaction
	sql      *sql.Transaction
	era      *eraState
	recorder *workspace.Recorder
}

// startTrial returns nil if t allows none. A trial would declare the spans of blind erasures as inputs.
func (w *writeCoordinator) startTrial(t *transaction) *trial {
	if t.isInteractive || t.isStaged || t.blindPolicy != nil ||
		slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return call == nil || call.Prepared.UsesPersonal }) {
		return nil
	}
	g := w.gateway
	era, err := w.loadEra(max(g.Executor.GetHomeEra(), w.token.Era))
	if err != nil || slices.ContainsFunc(t.bound, func(call *sql.Call) bool { return !call.Prepared.IsCurrent(era.catalog) }) {
		return nil
	}
	recorder := workspace.NewRecorder(&source{session: w.session, era: era, guesses: &guessedRows{mayAssumeAbsence: true}}, g.region, t.referenceOwner)
	recorder.Memory = &w.callMemory
	return &trial{original: t, sql: t.sql.NewTrial(), era: era, recorder: recorder}
}

func (r *trial) runCalls(mode sql.RunMode) {
	r.sql.RestartTrial(r.original.sql)
	for i, bound := range r.original.bound {
		call, err := r.sql.Bind(bound.Prepared, r.original.calls[i].getArguments())
		if err == nil {
			// What a call has touched before an error is as good a guess as any.
			_, _ = r.sql.Run(r.era.catalog, r.recorder, call, mode)
		}
	}
}

// maxLookaheadDuration ends the lookahead of a slow statement, whose every run meets the keys of concurrent writes.
const maxLookaheadDuration = 250 * time.Millisecond

// coverBranches extends declared by the accesses of t if all its guards hold, and returns their homes. A payment that the
// guess declines may succeed after a pending credit, and only the update that it skipped gives the number of its entry.
func (w *writeCoordinator) coverBranches(t *transaction, guess *guess, declared *workspace.Accesses) txn.HomeSet {
	if guess.recorder.GetAccesses().CountKeys() > maxFirstKeyCount || 2*guess.duration > maxLookaheadDuration {
		return 0
	}
	r := w.startTrial(t)
	if r == nil {
		return 0
	}
	defer w.callMemory.ShrinkTo(w.callMemory.GetUsedBytes()) // only a few keys outlast the trial
	r.runCalls(sql.ReconnaissanceWithoutGuards)
	accesses := r.recorder.GetAccesses()
	if accesses.CountKeys() > maxFirstKeyCount {
		return 0
	}
	declared.Unite(accesses)
	return accesses.CollectHomes()
}

type lookaheadLimits struct{ runCount, keyCount int }

// lookAhead extends declared by the accesses of several runs of t, each on the writes of the ones before. A consumer of a queue
// needs the keys of a later run if concurrent consumers are sequenced before it, and no range holds just those.
// It returns their number, or 0 if the later runs touch nothing new, or another home than guess does.
func (w *writeCoordinator) lookAhead(t *transaction, guess *guess, declared *workspace.Accesses, limits lookaheadLimits) int {
	r, latest, startedAt := w.startTrial(t), guess.recorder.GetAccesses(), w.gateway.Now()
	if r == nil || 2*latest.CountKeys() > limits.keyCount || 2*guess.duration > maxLookaheadDuration {
		return 0
	}
	accesses, growingRunCount := r.recorder.GetAccesses(), 0
	for ; growingRunCount < limits.runCount && accesses.CountKeys() < limits.keyCount && w.gateway.measureSince(startedAt) < maxLookaheadDuration; growingRunCount++ {
		keyCount := accesses.CountKeys()
		r.runCalls(sql.Reconnaissance)
		if accesses.CountKeys() == keyCount {
			break
		}
	}
	if growingRunCount < 2 || accesses.CollectHomes()&^latest.CollectHomes() != 0 {
		return 0
	}
	declared.Unite(accesses)
	return growingRunCount
}

// maxAnticipatedStepCount bounds the pending programs that a gateway runs.
const maxAnticipatedStepCount = 1024

// anticipateWriters extends declared by the accesses of t after each pending writer of key. A bid that refunds the
// previous bidder needs a key that only the arguments of such a writer hold.
func (w *writeCoordinator) anticipateWriters(t *transaction, key txn.Key, latest, declared *workspace.Accesses) {
	r := w.startTrial(t)
	if r == nil || latest.CountKeys() > maxFirstKeyCount {
		return
	}
	request := shard.ReadRequest{Span: txn.Span{Start: key}, Mode: shard.ReadGuessing, WithPendingPrograms: true}
	page, _ := w.reader.sendRead(w.gateway.getOwner(&request), &request)
	for _, program := range page.Provenance.PendingPrograms {
		stepCount := sql.EstimateStepCount(program)
		if stepCount == 0 || stepCount > maxAnticipatedStepCount {
			continue
		}
		// The Buffer takes the writer's rows without recording its accesses.
		buffer := &r.recorder.Buffer
		_ = buffer.Probe(func() error {
			_, isCommit, err := w.bindProgram(r.era, program)(buffer)
			if isCommit && buffer.HasWrites() {
				r.runCalls(sql.Reconnaissance)
			}
			return err
		})
	}
	r.recorder.GetAccesses().KeepHomes(latest.CollectHomes())
	declared.Unite(r.recorder.GetAccesses())
}
