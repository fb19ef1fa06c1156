package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/storage"
)

// optionalRecordTimeout bounds the wait of an erasure for the repository of a cluster without backups.
const optionalRecordTimeout = 2 * time.Second

// recordOwnErasures is RecordErasures for this node's home. An erasure that is no longer pending has left every backup.
func (a *Agent) recordOwnErasures(span txn.Span, position txn.Position) error {
	rows, skipped, err := a.Gateway.ReadPendingErasures(span, position)
	if err != nil {
		return err
	} else if slices.Contains(skipped, position) {
		return fmt.Errorf("the erasure at position %v has not executed in this zone", position)
	}
	view, err := a.loadRepositoryView(position.Era)
	if err != nil {
		return err
	}
	erasures := decodePendingErasures(slices.DeleteFunc(rows, func(stored storage.KeyVersion) bool { return stored.Position != position }))
	// The ledger has the erasure that a repetition applies. A node would resend a repetition whose question gave 40003.
	return a.confirmErasures(view, slices.DeleteFunc(erasures, func(e pendingErasure) bool { return !e.isLegacy && e.commits[0].IsRepetition() }))
}

// confirmErasures records erasures, and fails unless all may then be acknowledged.
func (a *Agent) confirmErasures(view repositoryView, erasures []pendingErasure) (failure error) {
	if view.recordsErasures() {
		recorded, err := writeRepository(a, view, func() ([]pendingErasure, error) {
			recorded := slices.Clone(erasures)
			return recorded, a.recordPendingErasures(view, recorded)
		})
		if failure = err; recorded != nil {
			copy(erasures, recorded)
		}
	}
	for _, e := range erasures {
		if !a.noteProgress(view, e) {
			failure = cmp.Or(e.question, failure, fmt.Errorf("the erasure waits for the backups %q", e.awaitedBackups))
		}
	}
	return failure
}

// noteProgress reports whether e may be acknowledged, and remembers that.
func (a *Agent) noteProgress(view repositoryView, e pendingErasure) bool {
	isAcknowledged := e.isAcknowledgeable() || e.question == nil && (len(view.own) == 0 || !view.recordsErasures())
	if isAcknowledged && view.Repository != nil {
		a.acknowledged.addRow(e.KeyVersion)
	}
	return isAcknowledged
}

// writeRepository returns the result of write, and its error only if the cluster has backups. Without any, only a later
// take-over reads the ledger, so a directory that is gone or stalled must not block erasures.
func writeRepository[T any](a *Agent, view repositoryView, write func() (T, error)) (zero T, _ error) {
	if len(view.own) > 0 {
		return write()
	} else if a.stalledWriteCount.Load() > 0 {
		return zero, nil
	}
	results := make(chan T, 1)
	go func() {
		var result T
		_ = background.Call(func() (err error) { // no backup depends on it
			result, err = write()
			return err
		})
		results <- result
	}()
	select {
	case result := <-results:
		return result, nil
	case <-time.After(optionalRecordTimeout):
		a.stalledWriteCount.Add(1)
		go func() {
			<-results
			a.stalledWriteCount.Add(-1)
		}()
		return zero, nil
	}
}

// prepareOwnErasures is PrepareErasures for this node's home. linkTimeout bounds awaitLateLinks.
func (a *Agent) prepareOwnErasures(tentative erasureguard.TentativeErasures, linkTimeout time.Duration) error {
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return err
	}
	view, err := a.loadRepositoryView(index[a.region].Era)
	if err != nil {
		return err
	}
	requests := listRequests(tentative)
	a.awaitLateLinks(view, requests, linkTimeout)
	if err := a.previewErasures(view, tentative, index[a.region].GetLastPosition()); isPreview(tentative) || isQuestion(err) {
		return err
	} else if err != nil && view.hasAmbiguousRequest(requests) {
		return err
	} else if !view.recordsErasures() || len(view.own) == 0 {
		return nil
	}
	if err := view.Refresh(); err != nil {
		return err
	}
	if unlisted, _, err := a.listUnconvertedBackups(view); len(requests) > 0 && (err != nil || len(unlisted) > 0) {
		return errors.Join(fmt.Errorf("the repository lacks the backups %q", unlisted), err)
	}
	commits, err := a.buildUncommittedErasures(view, tentative, index[a.region].GetLastPosition())
	if err != nil {
		return err
	}
	return view.RecordAttempt(view, repository.Attempt{Transaction: tentative.Transaction, Number: tentative.AttemptNumber, CommitDeadline: tentative.CommitDeadline}, commits)
}

func listRequests(tentative erasureguard.TentativeErasures) (requests []holder.Request) {
	for _, stored := range tentative.Rows {
		requests = append(requests, erasure.DecodeRow(stored).Requests...)
	}
	return requests
}

// isPreview reports whether a client waits for erasures, so that they need no tentative entries.
func isPreview(erasures erasureguard.TentativeErasures) bool { return erasures.AttemptNumber == 0 }
