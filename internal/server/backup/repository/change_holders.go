package repository

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The key store lists the holders that exist at the position of a continuous backup, and the holder rows list the later ones. Only
// the last insertion of a key has a known position, so an erasure can divide the changes of a key only there, and only in its own epoch.

// ChangeHolder is a holder that the changes of a continuous backup may have, and its first part lacks.
type ChangeHolder struct {
	holder.Target
	BackupID string
}

// InsertionPeriod bounds the holder.Insertion.Time of the holders that only the changes of a backup may have.
type InsertionPeriod struct {
	// Start is catalog.BackupSummary.StartedAt. End is the time of the cluster's restore if the backup is of an earlier cluster, or 0.
	Start, End txn.Time
}

// hasEndedBefore reports whether b, which has period, certainly lacks a holder with insertion.
func (s *state) hasEndedBefore(b Backup, period InsertionPeriod, insertion holder.Insertion) bool {
	return b.Stamp.Epoch < s.epoch && (period.End != 0 && insertion.Time > period.End || s.raisedAt != 0 && insertion.Time > s.raisedAt)
}

// ChangeHolders is what the holder rows say about the key of an erasure.
type ChangeHolders struct {
	Holders []ChangeHolder
	// EndedNumbers holds the Backup.Number of the continuous backups that had ended before the last holder was inserted.
	EndedNumbers []uint64
}

// HolderRows is the access of ListChangeHolders to the erasing cluster.
type HolderRows struct {
	Catalog *catalog.Catalog
	Home    txn.Home
	// Periods is keyed by backup ID.
	Periods map[string]InsertionPeriod
	// GetRow returns a row of catalog.HolderRelation at or after the erasure, or nil.
	GetRow func(txn.Key) (row.Row, error)
	// HasGeneration reports whether the first part of the backup with backupID has the generation of source.
	HasGeneration func(backupID string, source catalog.HolderSource) bool
}

// ListChangeHolders returns Commit.ChangeHolders for request, by the backups that the ledger had at its last Refresh.
func (r *Repository) ListChangeHolders(cluster Cluster, request holder.Request, rows HolderRows) (found ChangeHolders, _ error) {
	if !r.HasContinuousBackup() || request.IsRepetition() {
		return found, nil
	}
	backups := r.ListBackups()
	hasEndedBefore := func(b Backup, insertion holder.Insertion) bool {
		return readState(r, func(s *state) bool { return s.hasEndedBefore(b, rows.Periods[b.ID], insertion) })
	}
	for _, b := range backups {
		if b.IsContinuous && hasEndedBefore(b, request.Last.Holder.Insertion) {
			found.EndedNumbers = append(found.EndedNumbers, b.Number)
		}
	}
	for _, subject := range cluster.ListRelatedSubjects(request, backups) {
		targets, err := rows.listTargets(subject, request.Last)
		if err != nil {
			return found, err
		}
		for _, target := range targets {
			for _, b := range backups {
				period, isKnown := rows.Periods[b.ID]
				if b.IsContinuous && isKnown && target.Holder.Insertion.Time >= period.Start && !hasEndedBefore(b, target.Holder.Insertion) {
					found.Holders = append(found.Holders, ChangeHolder{target, b.ID})
				}
			}
		}
		undated, err := rows.listUndatedHolders(subject, request, backups, hasEndedBefore)
		if err != nil {
			return found, err
		}
		found.Holders = append(found.Holders, undated...)
	}
	return found, nil
}

// listUndatedHolders returns the holders of subject that are older than the generation of their source, and that request could mistake
// for another. They have no holder row, and the key store lacks them if the generation follows the backup.
//
// A row records the deletion of such a holder. If its table was truncated or replaced instead, each key may have had one.
func (rows HolderRows) listUndatedHolders(subject holder.Subject, request holder.Request, backups []Backup, hasEndedBefore func(Backup, holder.Insertion) bool,
) (holders []ChangeHolder, _ error) {
	for _, period := range rows.Catalog.ListHolderSources(catalog.TableIdentity(subject.Table)) {
		source, key := period.HolderSource, []byte(subject.Key)
		if source.Generation == 0 || rows.Catalog.ClusterVersion < 5 {
			continue
		}
		stored, err := rows.GetRow(source.BuildKey(rows.Home, key))
		if err != nil {
			return nil, err
		} else if stored == nil && subject.Table == request.Subject.Table {
			continue
		}
		deletion, err := rows.GetRow(source.BuildDeletionKey(rows.Home, key))
		if err != nil {
			return nil, err
		}
		isUnknown := deletion == nil && (stored == nil || rows.Catalog.IsTruncated(source))
		for _, b := range backups {
			backupPeriod, isKnown := rows.Periods[b.ID]
			if b.IsContinuous && isKnown && (catalog.ListInsertions(deletion, backupPeriod.Start) != nil ||
				isUnknown && !hasEndedBefore(b, holder.Insertion{Time: source.Generation}) && !rows.HasGeneration(b.ID, source)) {
				holders = append(holders, ChangeHolder{holder.Target{Holder: source.DecodeHolder(key, nil), Table: subject.Table}, b.ID})
			}
		}
	}
	return holders, nil
}

// listTargets returns the holders of subject that the holder rows have, except those that have followed last.
func (rows HolderRows) listTargets(subject holder.Subject, last holder.Target) (targets []holder.Target, _ error) {
	for _, source := range rows.Catalog.ListHolderSources(catalog.TableIdentity(subject.Table)) {
		stored, err := rows.GetRow(source.BuildKey(rows.Home, []byte(subject.Key)))
		if err != nil {
			return nil, err
		}
		insertions, target := catalog.ListInsertions(stored, 0), holder.Target{Holder: source.DecodeHolder([]byte(subject.Key), nil), Table: subject.Table}
		if subject == last.GetSubject() {
			// The key may have been inserted again since the erasure.
			insertions = insertions[max(slices.Index(insertions, last.Holder.Insertion), 0):]
		}
		for _, target.Holder.Insertion = range slices.Backward(insertions) {
			if target.Holder.Insertion.Time <= source.End {
				targets = append(targets, target)
			}
		}
	}
	return targets, nil
}

// addChangeHolders adds holders to stored, which has the targets of the key store with all their backups.
func (s *state) addChangeHolders(stored []Candidate, holders []ChangeHolder) []Candidate {
	for _, added := range holders {
		index := slices.IndexFunc(stored, func(c Candidate) bool { return c.Target == added.Target })
		if index < 0 {
			index, stored = len(stored), append(stored, Candidate{Target: added.Target})
		}
		if number := s.findBackup(added.BackupID).Number; !slices.Contains(stored[index].BackupNumbers, number) {
			stored[index].BackupNumbers = append(slices.Clip(stored[index].BackupNumbers), number)
		}
	}
	return stored
}

// selectArchived returns those of holders that a retained continuous backup has.
func (s *state) selectArchived(holders []Candidate) []Candidate {
	return slices.DeleteFunc(slices.Clone(holders), func(c Candidate) bool {
		return !slices.ContainsFunc(c.BackupNumbers, func(number uint64) bool { return s.getBackup(number).IsContinuous && !s.getBackup(number).IsRemoved() })
	})
}

// addUndatedHolder adds last, whose insertion has no known position, to archived. Each continuous backup of the epoch of stamp may have it.
func (s *state) addUndatedHolder(archived []Candidate, last holder.Target, stamp Stamp) []Candidate {
	var holders []ChangeHolder
	for _, b := range s.listBackups() {
		if b.IsContinuous && b.Stamp.Epoch == stamp.Epoch && b.Stamp.Less(stamp) {
			holders = append(holders, ChangeHolder{last, b.ID})
		}
	}
	return s.addChangeHolders(archived, holders)
}

// sharesRange reports whether the changes of other lie in the range of target, although e does not select other.
func (e *Erasure) sharesRange(target, other holder.Target) bool {
	return (e.isInsertionUnknown || target != e.Last && other != e.Last) && e.sparesOtherHolder(target, other)
}

func (e *Erasure) sparesOtherHolder(target, other holder.Target) bool {
	return other.GetSubject() == target.GetSubject() && !slices.Contains(e.Selected, other)
}

// reopenInseparableHolders makes the holders undecided that e selects and spares although their changes share a range.
// archived is a result of selectArchived.
func (s *state) reopenInseparableHolders(e *Erasure, archived []Candidate) {
	isInseparable := func(selected, other Candidate) bool {
		sharesEarlierEpoch := slices.ContainsFunc(selected.BackupNumbers, func(number uint64) bool {
			b := s.getBackup(number)
			return b.IsContinuous && b.Stamp.Epoch < s.epoch && slices.Contains(other.BackupNumbers, number)
		})
		return slices.Contains(e.Selected, selected.Target) &&
			(e.sharesRange(selected.Target, other.Target) || sharesEarlierEpoch && e.sparesOtherHolder(selected.Target, other.Target))
	}
	reopened := slices.DeleteFunc(slices.Clone(archived), func(c Candidate) bool {
		return slices.Contains(e.Erased, c.Target) || !slices.ContainsFunc(archived, func(other Candidate) bool {
			return isInseparable(c, other) || slices.Contains(e.Spared, c.Target) && isInseparable(other, c)
		})
	})
	isReopened := func(target holder.Target) bool {
		return slices.ContainsFunc(reopened, func(c Candidate) bool { return c.Target == target })
	}
	e.Selected, e.Spared, e.Undecided = slices.DeleteFunc(e.Selected, isReopened), slices.DeleteFunc(e.Spared, isReopened), append(e.Undecided, reopened...)
}

// erasesWholeKey reports whether e means the changes of subject at all positions. That holds for a key of which no other holder is
// known, unless the caller has answered otherwise or is still being asked. It covers a UUID, and a value that names its owner before
// the owner's insertion.
func (e *Erasure) erasesWholeKey(subject holder.Subject) bool {
	isOnlyHolder := e.Answer == holder.NoAnswer || e.Answer == holder.Current && subject == e.Subject && e.Last == holder.Target{}
	return e.Answer == holder.Both || e.Undecided == nil && isOnlyHolder
}

// erasesOnlyLastHolder reports whether e spares the other holders of e.Subject.
func (e *Erasure) erasesOnlyLastHolder() bool {
	return !e.erasesWholeKey(e.Subject) && !slices.ContainsFunc(e.Selected, func(target holder.Target) bool { return target != e.Last && target.GetSubject() == e.Subject })
}

// listErasedRanges returns Erasure.Ranges. related is the result of Cluster.ListRelatedSubjects, and insertedAt the position of
// the insertion of e.Last if isExact is true, and else that of e. archived is a result of selectArchived.
func listErasedRanges(e Erasure, related []holder.Subject, insertedAt txn.Position, isExact bool, archived []Candidate) (ranges []ErasedRange) {
	if e.IsRepetition() {
		return nil
	}
	end, hasLast := e.Stamp.Position, e.Last != holder.Target{}
	addRange := func(subject holder.Subject, start, end txn.Position) {
		if added := (ErasedRange{subject, start, end}); !slices.Contains(ranges, added) {
			ranges = append(ranges, added)
		}
	}
	for _, subject := range related {
		if e.erasesWholeKey(subject) {
			addRange(subject, txn.Position{}, end)
		}
	}
	for _, target := range e.Selected {
		switch subject := target.GetSubject(); {
		case e.erasesWholeKey(subject):
			addRange(subject, txn.Position{}, end)
		case hasLast && target.Holder == e.Last.Holder && isExact:
			addRange(subject, insertedAt, end)
		case !slices.Contains(e.Erased, target) && slices.ContainsFunc(archived, func(c Candidate) bool { return e.sharesRange(target, c.Target) }):
			// Only full backups have target.
		case hasLast && target.Holder != e.Last.Holder && subject == e.Subject:
			addRange(subject, txn.Position{}, insertedAt)
		default:
			addRange(subject, txn.Position{}, end)
		}
	}
	return ranges
}
