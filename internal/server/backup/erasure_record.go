package backup

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/gateway"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/value"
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
func (a *Agent) prepareOwnErasures(tentative gateway.TentativeErasures, linkTimeout time.Duration) error {
	index, err := a.Gateway.FetchReadIndex(txn.NewHomeSet(a.region))
	if err != nil {
		return err
	}
	view, err := a.loadRepositoryView(index[a.region].Era)
	if err != nil {
		return err
	}
	var requests []holder.Request
	for _, stored := range tentative.Rows {
		requests = append(requests, erasure.DecodeRow(stored).Requests...)
	}
	a.awaitLateLinks(view, requests, linkTimeout)
	if isPreview(tentative) {
		return view.previewErasures(requests)
	} else if !view.recordsErasures() || len(view.own) == 0 {
		return nil
	}
	if err := view.Refresh(); err != nil {
		return err
	}
	if unlisted, _, err := a.listUnconvertedBackups(view); len(requests) > 0 && (err != nil || len(unlisted) > 0) {
		return errors.Join(fmt.Errorf("the repository lacks the backups %q", unlisted), err)
	}
	return view.RecordAttempt(view, repository.Attempt{Transaction: tentative.Transaction, Number: tentative.AttemptNumber, CommitDeadline: tentative.CommitDeadline}, requests)
}

// isPreview reports whether a client waits for erasures, so that they need no tentative entries.
func isPreview(erasures gateway.TentativeErasures) bool { return erasures.AttemptNumber == 0 }

// previewErasures returns the question that one of requests would raise after its commit.
func (v repositoryView) previewErasures(requests []holder.Request) error {
	if v.Repository == nil {
		return nil
	}
	erasures, err := v.PreviewErasures(v, requests)
	for _, e := range erasures {
		if e.Undecided != nil {
			return v.newUndecidedError(e.Request, e.Undecided)
		} else if v.findUnregisteredBackup() == "" && v.IsAnswerUnmatched(e) {
			return newQuestion(fmt.Sprintf("the key %s of table %q has no such holder in the cluster or a backup", e.KeyText, e.TableName))
		}
	}
	return err
}

// findUnregisteredBackup returns the name of one of the cluster's backups whose holders the key store may lack, or "".
func (v repositoryView) findUnregisteredBackup() string {
	for _, entry := range v.own {
		if !entry.isDeleted && v.FindBackup(entry.id).Phase < repository.Registered {
			return entry.name
		}
	}
	return ""
}

func (v repositoryView) newUndecidedError(request holder.Request, undecided []repository.Candidate) error {
	problem := fmt.Sprintf("the key %s of table %q may have belonged to another subject", request.KeyText, request.TableName)
	if name := v.findUnregisteredBackup(); name != "" {
		// An answer to an incomplete list would spare the holders that it lacks.
		return newQuestion(fmt.Sprintf("%s: repeat the call for the list of its holders once backup %q has registered them", problem, name))
	}
	var descriptions []string
	if request.Last != (holder.Target{}) {
		descriptions = append(descriptions, "its last holder is "+describeHolder(request.Last.Holder))
	}
	for _, c := range undecided {
		if names := v.ListBackupNames(c); names != nil {
			descriptions = append(descriptions, fmt.Sprintf("table %q of the backups %q has the holder %s", v.findTableName(c), names, describeHolder(c.Holder)))
		}
	}
	return newQuestion(problem + ": " + strings.Join(descriptions, "; "))
}

func describeHolder(id holder.ID) string {
	if id.Insertion.Time == 0 {
		return id.String()
	}
	return fmt.Sprintf("%v (inserted by %s)", id, value.NewTimestamptzFromTime(id.Insertion.Time).FormatText(time.UTC))
}

func newQuestion(message string) error {
	return sqlerr.New(sqlerr.ObjectNotInPrerequisiteState, "%s", message).WithHint(questionHint)
}

const questionHint = "Call domicile.erase_reused_key with 'current', 'former', 'both', 'backups:NAME,...' or 'holders:ID,...'."

// isQuestion reports whether err asks the caller of an erasure which holders it means. No retry ends such an error.
func isQuestion(err error) bool {
	converted, isSQLError := errors.AsType[*sqlerr.Error](err)
	return isSQLError && converted.Hint == questionHint
}

// findTableName returns the name by which an erasure selects the table of c.
func (v repositoryView) findTableName(c repository.Candidate) string {
	summary := catalog.TableSummary{TableIdentity: catalog.TableIdentity(c.Table)}
	for _, b := range v.ListBackups() {
		if index := slices.IndexFunc(b.Tables, func(t catalog.BackupTable) bool { return t.TableIdentity == summary.TableIdentity }); index >= 0 {
			summary = b.Tables[index].TableSummary
		}
	}
	summary, isLive := v.catalog.FindLastSummary(summary)
	if isLive {
		return summary.Name
	}
	return summary.FormatUniqueName()
}
