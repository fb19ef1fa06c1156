package backup

import (
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/frontend/erasureguard"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// previewErasures returns the question that one of tentative would raise after its commit, which follows position.
func (a *Agent) previewErasures(v repositoryView, tentative erasureguard.TentativeErasures, position txn.Position) error {
	requests := slices.DeleteFunc(listRequests(tentative), holder.Request.IsRepetition)
	if v.Repository == nil || len(requests) == 0 {
		return nil
	}
	if slices.ContainsFunc(slices.Concat(v.own, v.readOnly), func(entry registration) bool { return entry.isContinuous || entry.isInherited() }) {
		// listChangeHolders needs the tables that the changes have added.
		if err := v.Refresh(); err != nil {
			return err
		}
	}
	commits, err := a.buildUncommittedErasures(v, tentative, position)
	if err != nil {
		return err
	}
	erasures, err := v.PreviewErasures(v, slices.DeleteFunc(commits, repository.Commit.IsRepetition))
	for _, e := range erasures {
		if e.Undecided != nil {
			return v.newUndecidedError(e.Request, e.Undecided)
		} else if v.findUnregisteredBackup() == "" && v.IsAnswerUnmatched(e) {
			return newQuestion(fmt.Sprintf("the key %s of table %q has no such holder in the cluster or a backup", e.KeyText, e.TableName))
		}
	}
	for _, entry := range v.own {
		if v.FindBackup(entry.id).Phase < repository.Registered && slices.ContainsFunc(requests, entry.mayHaveOtherHolder) {
			return fmt.Errorf("%w: %q", errHoldersUnregistered, entry.name)
		}
	}
	return err
}

// buildUncommittedErasures returns the input of the rule for tentative, whose commit follows position.
func (a *Agent) buildUncommittedErasures(v repositoryView, tentative erasureguard.TentativeErasures, position txn.Position) (commits []repository.Commit, _ error) {
	for _, stored := range tentative.Rows {
		commits = append(commits, listCommits(erasure.DecodeRow(stored), repository.MaxPosition)...)
	}
	for i := range commits {
		if err := a.addChangeFacts(v, &commits[i], position); err != nil {
			return nil, err
		}
	}
	return commits, nil
}

var errHoldersUnregistered = errors.New("a backup has yet to register its holders")

// hasAmbiguousRequest reports whether only the repository can tell that requests clear the live values which their caller means.
func (v repositoryView) hasAmbiguousRequest(requests []holder.Request) bool {
	return slices.ContainsFunc(v.own, func(entry registration) bool { return slices.ContainsFunc(requests, entry.mayHaveOtherHolder) })
}

// mayHaveOtherHolder reports whether request erases a last holder without an answer, and the backup of r may have another one.
func (r registration) mayHaveOtherHolder(request holder.Request) bool {
	if r.isDeleted || request.Answer != holder.NoAnswer || request.Last == (holder.Target{}) {
		return false
	}
	last := request.Last.Holder
	createdAt := max(last.Insertion.Time, txn.Time(last.Generation))
	// An inherited backup may continue the history that the restore has left.
	return len(request.Related) > 0 || createdAt != 0 && (createdAt >= r.startedAt || r.isInherited())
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
	if v.HasContinuousBackup() && request.Answer != holder.NoAnswer {
		descriptions = append(descriptions, "a continuous backup can erase the earlier holders of a key only together, and all that it has after a take-over, a recovery or a change of the table's subject links")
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
