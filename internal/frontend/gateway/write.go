package gateway

import (
	"errors"
	"time"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/executor"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/reservation"
	"github.com/domicile-db/domicile/internal/sql"
)

// cancelGrace is how long a canceled statement still waits for the outcome of a submitted record.
const cancelGrace = time.Second

// runAttempts sequences t, retrying until one attempt has a final outcome. At most one attempt takes effect,
// because the next starts only once the previous is known to have changed nothing.
func (s *session) runAttempts(t *transaction) ([]*sql.Result, error) {
	var footprint footprintState
	lateCount, retries := 0, retryState{priority: reservation.Priority{StartedAt: s.gateway.ReadClock(), ID: t.referenceOwner}}
	defer s.finishRetries(&retries)
	defer func() { s.staleGuessHomes = 0 }()
	for {
		guess, err := s.reconnoiterUntilConsistent(t, footprint.staleCount > 0)
		if err != nil {
			if t.isGlobal {
				t.reachedCallCount = allFunctionCalls // the dry run saw one whole era
			}
			return nil, err
		}
		isChanged, err := t.sql.ConcealRepeatedValues(t.bound)
		if err != nil {
			return nil, err
		} else if isChanged {
			continue
		}
		recordCalls, err := s.listRecordCalls(t, guess.era)
		if err != nil {
			return nil, err
		}
		token := txn.MaxPosition(s.token, txn.Position{Era: s.minimumEra})
		request := &executor.Submission{Token: token, IsHomeSequenced: guess.erases, LateCount: lateCount, Copies: t.sql.ListForeignCopies()}
		request.Record = txn.Record{ReferenceOwner: t.referenceOwner, ReturnsPersonal: guess.returnsPersonal, Program: t.sql.EncodeProgram(recordCalls)}
		request.SetPersonalValues(guess.recorder.IterateStoredValues)
		s.markCopiedValues(request, &guess, t.sql.ListRequiredReferences(recordCalls))
		request.Section = append(request.Section, t.restoredValues...)
		homes := txn.NewHomeSet(txn.Global)
		if t.isGlobal {
			request.Record.Homes = homes
		} else {
			request.Record.Footprint = s.declareFootprint(t, &footprint, &guess)
			if !guess.recorder.TryDeclareBlindSpans(&request.Record.Footprint) {
				continue
			}
			homes = request.Record.Footprint.CollectHomes()
		}
		if err := s.limitHeldValues(t, request, &guess); err != nil {
			return nil, err
		}
		if guess.erases && homes.Count() > 1 {
			return nil, newErasureScopeError(t)
		} else if guess.erases {
			if err := s.prepareErasures(t, guess.recorder, &request.Record.Footprint); err != nil {
				return nil, err
			}
		}
		if err := s.applyRecordLimits(request, &guess, footprint.wasTooLarge); t.trySwitchToBlindErasures(err) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := s.checkQuarantine(&request.Record.Footprint, guess.ambiguousKey); errors.Is(err, errRestart) {
			continue
		} else if sqlerr.HasCode(err, sqlerr.LockNotAvailable) && guess.hasAllBranches {
			// The row may be one that only an untaken branch or an earlier guess needs.
			t.skipsUntakenBranches, footprint = true, footprintState{}
			continue
		} else if err != nil {
			return nil, err
		}
		if err := s.awaitReservations(retries.priority, &request.Record.Footprint); errors.Is(err, errRestart) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := s.attachSpeculation(t, request, &guess, homes); err != nil {
			return nil, err
		}
		if err := s.awaitGlobalHistory(t); err != nil {
			return nil, err
		}
		if t.isGlobal && !t.isInternal {
			if err := s.prepareReclassification(guess.era, t); err != nil {
				return nil, err
			}
		}
		if err := s.awaitHomes(homes); err != nil {
			return nil, err
		}
		if s.commitsResets(t) {
			if err := s.awaitHomes(txn.NewHomeSet(txn.Global)); err != nil {
				return nil, err
			}
		}
		if err := s.checkClassification(t, guess.era); errors.Is(err, errRestart) {
			continue
		} else if err != nil {
			return nil, err
		}
		if err := s.reserveKey(t); err != nil {
			return nil, err
		}
		outcome, err := s.submit(request, homes)
		if err != nil || outcome.Status == shard.StatusCommitted {
			s.noteRecordedResets(t)
		}
		if err != nil {
			t.reachedCallCount = allFunctionCalls
			return nil, err
		}
		if outcome.Status == shard.StatusCommitted {
			s.gateway.noteCommit(request, guess.era, &outcome)
		}
		switch outcome.Status {
		case shard.StatusNotSequenced:
			if outcome.AreValuesTooLarge {
				return nil, newValueLimitError()
			}
			lateCount++
		case shard.StatusStaleGuess:
			footprint.stale = guess.recorder.GetAccesses()
			footprint.staleCount++
			s.staleGuessPosition, s.staleGuessHomes = outcome.Position, homes
			s.prepareRetry(t, &retries, &guess, &request.Record.Footprint)
			// The record may have met a catalog that this gateway has yet to use.
			s.observe(txn.Position{Era: outcome.Position.Era})
		case shard.StatusTooLarge:
			if t.trySwitchToBlindErasures(newInputLimitError(request.Record.InputLimit)) {
				continue
			}
			if !guess.isWidened {
				s.observe(outcome.Position)
				return nil, newInputLimitError(request.Record.InputLimit)
			}
			// The rows that hints and retries have added may be the cause, so the next attempt starts without them.
			footprint = footprintState{wasTooLarge: true}
		default:
			s.observe(outcome.Position)
			t.reachedCallCount = sql.CountGatewayCalls(outcome.Results)
			if err := s.awaitAcknowledgement(outcome, &request.Record.Footprint, homes, guess.erases); err != nil {
				return nil, err
			}
			t.isCommitRecorded = outcome.Status == shard.StatusCommitted
			return s.finishWrite(t, recordCalls, outcome, guess.recorder)
		}
	}
}

// submit sends one attempt and waits for its outcome.
func (s *session) submit(request *executor.Submission, homes txn.HomeSet) (shard.Outcome, error) {
	g := s.gateway
	request.Done = s.outcomes.put
	footprint := request.Record.Footprint // the executor owns request until its outcome
	g.Submitter.Submit(request)
	if !s.awaitOutcome(homes, &footprint) {
		// The executor decides between an outcome that has just arrived and none, and keeps the evidence.
		g.Submitter.AbandonSubmission(request)
	}
	outcome, err := s.outcomes.receive(s)
	if err != nil {
		outcome.Status = executor.StatusUnknown
	}
	g.attemptCounters[g.getPath(homes)][min(outcome.Status, shard.StatusNotSequenced)].Inc()
	if outcome.Status == executor.StatusUnknown {
		ticket := executor.NewTicket(&request.Record, g.region)
		ticket.MayErase = request.IsHomeSequenced
		return outcome, ticket.NewError("the outcome of the transaction is not known yet")
	}
	return outcome, nil
}

// finishWrite returns the client's results for a final outcome.
func (s *session) finishWrite(t *transaction, recordCalls []*sql.Call, outcome shard.Outcome, recorder *workspace.Recorder) ([]*sql.Result, error) {
	results, err := t.sql.DecodeResults(recordCalls, outcome.Results)
	results = results[:min(len(results), len(t.bound))]
	if err != nil && outcome.Status == shard.StatusCommitted {
		return nil, newLostResultsError(outcome, "the transaction committed, but its results cannot be decoded")
	}
	if err != nil && t.isInteractive && !sqlerr.HasCode(err, sqlerr.ProgramLimitExceeded) && !sql.IsClaimError(err) && !sqlerr.HasCode(err, sqlerr.ForeignKeyViolation) {
		// The client saw the statement succeed. Only a deferred foreign key can still fail.
		return nil, newConflictError()
	}
	var values shard.PersonalIndex
	values.Add(outcome.Values)
	resolve := func(reference txn.Reference) ([]byte, bool) {
		if value, isFound := values.Find(reference); isFound {
			return value, true
		}
		return recorder.Resolve(reference)
	}
	for i := 0; i < len(results) && !t.isInteractive; i++ {
		if revealErr := t.sql.Reveal(results[i], resolve); revealErr != nil && err != nil {
			return nil, err
		} else if revealErr != nil {
			return nil, newLostResultsError(outcome, "the transaction committed, but a personal value in its results is unavailable here")
		}
	}
	return results, err
}

func newConflictError() error {
	return sqlerr.New(sqlerr.SerializationFailure, "could not serialize access due to concurrent update").
		WithHint("The transaction might succeed if retried.")
}
