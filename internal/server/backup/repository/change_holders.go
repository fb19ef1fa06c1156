package repository

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The key store lists the holders that exist at the position of a continuous backup, and the holder rows list the later ones. Only
// the last insertion of a key has a known position, so an erasure can divide the changes of a key only there.

// ChangeHolder is a holder that the changes of a continuous backup may have, and its first part lacks.
type ChangeHolder struct {
	holder.Target
	BackupID string
}

// HolderRows is the access of ListChangeHolders to the erasing cluster.
type HolderRows struct {
	Catalog *catalog.Catalog
	Home    txn.Home
	// StartTimes holds catalog.BackupSummary.StartedAt by backup ID.
	StartTimes map[string]txn.Time
	// GetRow returns a row of catalog.HolderRelation at or after the erasure, or nil.
	GetRow func(txn.Key) (row.Row, error)
}

// ListChangeHolders returns Commit.ChangeHolders for request, by the backups that the ledger had at its last Refresh.
func (r *Repository) ListChangeHolders(cluster Cluster, request holder.Request, rows HolderRows) (holders []ChangeHolder, _ error) {
	if !r.HasContinuousBackup() || request.IsRepetition() {
		return nil, nil
	}
	backups := r.ListBackups()
	for _, subject := range cluster.ListRelatedSubjects(request, backups) {
		source, exists := rows.Catalog.FindHolderSource(catalog.TableIdentity(subject.Table))
		if !exists {
			continue
		}
		stored, err := rows.GetRow(source.BuildKey(rows.Home, []byte(subject.Key)))
		if err != nil {
			return nil, err
		}
		insertions, target := catalog.ListInsertions(stored, 0), holder.Target{Holder: source.DecodeHolder([]byte(subject.Key), nil), Table: subject.Table}
		if subject == request.Subject {
			// The key may have been inserted again since the erasure.
			insertions = insertions[max(slices.Index(insertions, request.Last.Holder.Insertion), 0):]
		}
		for _, target.Holder.Insertion = range slices.Backward(insertions) {
			for _, b := range backups {
				if startedAt, isKnown := rows.StartTimes[b.ID]; b.IsContinuous && isKnown && target.Holder.Insertion.Time >= startedAt {
					holders = append(holders, ChangeHolder{target, b.ID})
				}
			}
		}
	}
	return holders, nil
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

// sharesRange reports whether the changes of other lie in the range of target, although e does not select other.
func (e *Erasure) sharesRange(target, other holder.Target) bool {
	return target != e.Last && other != e.Last && other.GetSubject() == target.GetSubject() && !slices.Contains(e.Selected, other)
}

// reopenInseparableHolders makes the archived holders of a key undecided, other than the last, if e selects only some of them.
// archived is a result of selectArchived.
func (e *Erasure) reopenInseparableHolders(archived []Candidate) {
	var reopened []Candidate
	for _, c := range archived {
		isInseparable := slices.ContainsFunc(archived, func(other Candidate) bool {
			return slices.Contains(e.Selected, c.Target) && e.sharesRange(c.Target, other.Target) ||
				slices.Contains(e.Spared, c.Target) && slices.Contains(e.Selected, other.Target) && e.sharesRange(other.Target, c.Target)
		})
		if isInseparable && !slices.Contains(e.Erased, c.Target) {
			reopened = append(reopened, c)
		}
	}
	isReopened := func(target holder.Target) bool {
		return slices.ContainsFunc(reopened, func(c Candidate) bool { return c.Target == target })
	}
	e.Selected, e.Spared, e.Undecided = slices.DeleteFunc(e.Selected, isReopened), slices.DeleteFunc(e.Spared, isReopened), append(e.Undecided, reopened...)
}

// listErasedRanges returns Erasure.Ranges. related is the result of Cluster.ListRelatedSubjects, and insertedAt the position of
// the insertion of e.Last, or that of e if it is unknown. archived is a result of selectArchived.
//
// A key of which no other holder is known is erased whole, unless the caller has answered otherwise or is still being asked.
// That covers a UUID, and a value that names its owner before the owner's insertion.
func listErasedRanges(e Erasure, related []holder.Subject, insertedAt txn.Position, archived []Candidate) (ranges []ErasedRange) {
	if e.IsRepetition() {
		return nil
	}
	end, hasLast := e.Stamp.Position, e.Last != holder.Target{}
	addRange := func(subject holder.Subject, start, end txn.Position) {
		if added := (ErasedRange{subject, start, end}); !slices.Contains(ranges, added) {
			ranges = append(ranges, added)
		}
	}
	isErasedWhole := func(subject holder.Subject) bool {
		return e.Answer == holder.Both || e.Undecided == nil && (e.Answer == holder.NoAnswer || e.Answer == holder.Current && subject == e.Subject && !hasLast)
	}
	for _, subject := range related {
		if isErasedWhole(subject) {
			addRange(subject, txn.Position{}, end)
		}
	}
	for _, target := range e.Selected {
		switch subject := target.GetSubject(); {
		case isErasedWhole(subject):
			addRange(subject, txn.Position{}, end)
		case hasLast && target.Holder == e.Last.Holder && insertedAt != end:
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
