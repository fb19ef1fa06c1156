package backup

import (
	"cmp"
	"fmt"
	"slices"
	"strconv"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
	"github.com/domicile-db/domicile/internal/storage"
)

// provisionalSuffix ends the ID under which the ledger has an erasure while a backup lacks one of its links.
const provisionalSuffix = "?"

// pendingErasure is the row of an erasure, and its progress in the repository.
type pendingErasure struct {
	storage.KeyVersion
	// isLegacy means that a program before version 4 wrote the row. The conversion of each earlier backup applies such a row.
	isLegacy bool
	commits  []repository.Commit

	// recordPendingErasures sets the remaining fields.
	isRecorded bool
	// awaitedBackups names the backups that may return the erasure's values.
	awaitedBackups []string
	// question is the error that lists its undecided holders, or nil.
	question error
}

// isAcknowledgeable reports whether no restore can return the values of e.
func (e *pendingErasure) isAcknowledgeable() bool {
	return e.isRecorded && len(e.awaitedBackups) == 0 && e.question == nil
}

// buildErasureIDPrefix returns what precedes the index of a request of e in its repository.Commit.ID, and ends with no digit. A
// restore gives a row another position, and its purge or reopening another key.
func buildErasureIDPrefix(e erasure.Row) string {
	return string(e.BuildKey(0, erasure.PurgedRelation)[txn.KeyPrefixLength:])
}

func decodePendingErasures(rows []storage.KeyVersion) []pendingErasure {
	erasures := make([]pendingErasure, len(rows))
	for i, stored := range rows {
		decoded := erasure.DecodeRow(stored.Row)
		if erasures[i].KeyVersion, erasures[i].isLegacy = stored, decoded.Requests == nil; decoded.Requests == nil && legacy.DecodeErasure(stored.Row).IsUndecided() {
			decoded.Requests = append(decoded.Requests, legacy.DecodeErasure(stored.Row).BuildOpenRequest())
		}
		erasures[i].commits = listCommits(decoded, stored.Position)
	}
	return erasures
}

// listCommits returns one for each request of e, which commits at position.
func listCommits(e erasure.Row, position txn.Position) (commits []repository.Commit) {
	for index, request := range e.Requests {
		commit := repository.Commit{ID: buildErasureIDPrefix(e) + strconv.Itoa(index), Position: position, Request: request, InsertedBy: position}
		if positions := e.InsertionPositions; index < len(positions) && positions[index] != (txn.Position{}) {
			commit.InsertedBy, commit.IsInsertedAtPosition = txn.MinPosition(positions[index], position), positions[index] == erasure.OwnPosition
		}
		commits = append(commits, commit)
	}
	return commits
}

func checkRecorded(erasures []pendingErasure) error {
	for _, e := range erasures {
		if !e.isRecorded {
			return fmt.Errorf("an erasure waits until the key store has the holders of the backups %q", e.awaitedBackups)
		}
	}
	return nil
}

// ListRelatedSubjects implements repository.Cluster.
func (v repositoryView) ListRelatedSubjects(request holder.Request, backups []repository.Backup) []holder.Subject {
	tables := make([][]catalog.BackupTable, len(backups))
	for i, b := range backups {
		tables[i] = b.Tables
	}
	return erasure.ListRelatedSubjects(v.catalog, request, tables)
}

// recordPendingErasures appends to the ledger those of erasures that it can take, and sets the progress of each. An error
// may concern only some of them.
func (a *Agent) recordPendingErasures(view repositoryView, erasures []pendingErasure) error {
	if err := refreshUnlessAbsent(view.Repository); err != nil {
		return err
	}
	unlisted, unconverted, err := a.listUnconvertedBackups(view)
	if err != nil {
		return err
	}
	var commits []repository.Commit
	for i := range erasures {
		e := &erasures[i]
		if e.isRecorded, e.awaitedBackups, e.question = len(e.commits) == 0, slices.Clone(unlisted), nil; e.isLegacy {
			e.awaitedBackups = append(e.awaitedBackups, unconverted...)
		}
		commits = append(commits, e.commits...)
	}
	if len(commits) == 0 || len(unlisted) > 0 {
		return nil
	}
	if err := a.raiseAbandonedEpoch(view.Repository); err != nil {
		return err
	}
	lackingBackups := make([][]string, len(commits))
	for i := range commits {
		// The re-encryption may register further holders of the key, so the ledger must decide again after it.
		if lackingBackups[i] = a.listBackupsLackingLinks(view, commits[i].Request); lackingBackups[i] != nil && !view.HasErasure(commits[i].ID) {
			commits[i].ID += provisionalSuffix
		} else {
			lackingBackups[i], commits[i].EarlierID = nil, commits[i].ID+provisionalSuffix
		}
	}
	for i := 0; i < len(commits); i++ {
		if view.HasErasure(commits[i].ID) {
			continue
		} else if err := a.addChangeFacts(view, &commits[i], commits[i].Position); err != nil {
			return err
		}
	}
	outcomes, err := view.RecordErasures(view, commits)
	if a.findInsertionPositions(commits, outcomes) {
		outcomes, err = view.RecordErasures(view, commits)
	}
	for i := range erasures {
		e := &erasures[i]
		e.isRecorded = true
		for _, commit := range e.commits {
			a.addOutcome(view, e, commit.Request, outcomes[0])
			e.awaitedBackups, outcomes, lackingBackups = append(e.awaitedBackups, lackingBackups[0]...), outcomes[1:], lackingBackups[1:]
		}
	}
	return err
}

func (a *Agent) addOutcome(view repositoryView, e *pendingErasure, request holder.Request, outcome repository.Outcome) {
	if e.isRecorded = e.isRecorded && outcome.IsRecorded; outcome.AwaitedBackup != "" {
		e.awaitedBackups = append(e.awaitedBackups, outcome.AwaitedBackup)
	}
	if outcome.Undecided != nil {
		e.awaitedBackups = append(e.awaitedBackups, view.ListBackupNames(outcome.Undecided...)...)
		e.question = cmp.Or(e.question, view.newUndecidedError(request, outcome.Undecided))
	}
}

// listUnconvertedBackups returns the names of the own backups that the ledger lacks, and of those whose conversion runs.
// It completes the deletion of one that the ledger lacks, since no secret protects its values.
func (a *Agent) listUnconvertedBackups(view repositoryView) (unlisted, unconverted []string, err error) {
	for _, entry := range view.own {
		switch b := view.FindBackup(entry.id); {
		case entry.isDeleted && b.Phase == repository.Unknown:
			err = cmp.Or(err, a.directory.DeleteByID(entry.name, entry.id))
		case b.Phase == repository.Unknown:
			unlisted = append(unlisted, entry.name)
		case b.IsConverted() && b.Phase < repository.Complete:
			unconverted = append(unconverted, entry.name)
		}
	}
	return unlisted, unconverted, err
}

// addChangeFacts gives commit, which is at or above position, what the rule needs for the changes of continuous backups.
func (a *Agent) addChangeFacts(view repositoryView, commit *repository.Commit, position txn.Position) (err error) {
	if !view.HasContinuousBackup() {
		return nil
	}
	a.tryLowerInsertedBy(commit, position)
	commit.ChangeHolders, err = a.listChangeHolders(view, commit.Request, position)
	return err
}

// listChangeHolders returns repository.Commit.ChangeHolders for request, which is at or above position.
func (a *Agent) listChangeHolders(view repositoryView, request holder.Request, position txn.Position) (repository.ChangeHolders, error) {
	periods := map[string]repository.InsertionPeriod{}
	for _, entry := range slices.Concat(view.own, view.readOnly) {
		period := repository.InsertionPeriod{Start: entry.startedAt}
		// A registration that replaces a lost one has no era, and no time of a restore.
		if entry.restoredAt.Era != 0 {
			period.End = entry.restoredAt.Time
		}
		periods[entry.id] = period
	}
	return view.ListChangeHolders(view, request, repository.HolderRows{
		Catalog: view.catalog, Home: a.region, Periods: periods, GetRow: func(key txn.Key) (row.Row, error) {
			rows, _, err := a.Gateway.ReadPendingErasures(txn.NewPrefixSpan(key), position)
			if len(rows) == 0 {
				return nil, err
			}
			return rows[0].Row, err
		},
		HasGeneration: func(backupID string, source catalog.HolderSource) bool {
			links, err := a.loadLateLinks(view.FindBackup(backupID).Name, backupID, view.catalog)
			if err != nil {
				// The backup has no catalog yet, or is not mounted. A generation is the start of its transaction, which may commit later.
				return source.Generation < periods[backupID].Start
			}
			backedUp, _ := links.backupCatalog.FindHolderSource(source.Table)
			return backedUp == source
		},
	})
}

// findInsertionPositions lowers InsertedBy of the commits that await a backup, and reports whether it has changed one.
func (a *Agent) findInsertionPositions(commits []repository.Commit, outcomes []repository.Outcome) (isChanged bool) {
	for i := range commits {
		isChanged = outcomes[i].AwaitedBackup != "" && a.tryLowerInsertedBy(&commits[i], commits[i].Position) || isChanged
	}
	return isChanged
}

func (a *Agent) tryLowerInsertedBy(commit *repository.Commit, erasedAt txn.Position) bool {
	if commit.Last == (holder.Target{}) {
		return false
	}
	position, isKnown := a.readInsertionPosition(commit.Last.Holder, erasedAt)
	if isKnown {
		commit.InsertedBy = position
	}
	return isKnown
}

// readInsertionPosition returns a position by which id, the last holder of its key at erasedAt, had been inserted.
func (a *Agent) readInsertionPosition(id holder.ID, erasedAt txn.Position) (_ txn.Position, isKnown bool) {
	if id.Insertion == (holder.Insertion{}) {
		// A later generation may have replaced the holders that the backup has.
		return txn.Position{}, id.Generation == 0
	}
	source := catalog.HolderSource{Table: catalog.TableIdentity(id.Table), Generation: txn.Time(id.Generation)}
	rows, _, err := a.Gateway.ReadPendingErasures(txn.NewPrefixSpan(source.BuildKey(a.region, []byte(id.Key))), erasedAt)
	if err != nil || len(rows) == 0 {
		return txn.Position{}, false
	}
	return rows[0].Position, source.DecodeHolder([]byte(id.Key), rows[0].Row) == id
}
