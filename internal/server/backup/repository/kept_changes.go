package repository

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
)

// No position divides the holders of a key in a continuous backup of an earlier epoch. So an erasure leaves the changes of that key
// intact unless it selects all holders that the backup has. The selected ones among those remain candidates.

// KeptChanges is the changes of Subject in one backup, which an erasure does not destroy although its Ranges have that subject.
type KeptChanges struct {
	BackupNumber uint64
	Subject      holder.Subject
	// HasSelected means that the backup also has a holder of Subject that the erasure selects.
	HasSelected bool
}

func (k KeptChanges) encode(w *codec.Writer) {
	w.PutUint(k.BackupNumber)
	k.Subject.Encode(w)
	w.PutBool(k.HasSelected)
}

func decodeKeptChanges(r *codec.Reader) KeptChanges {
	return KeptChanges{r.GetUint(), holder.DecodeSubject(r), r.GetBool()}
}

// listKeptChanges returns Erasure.Kept for e, which has its Ranges. archived is a result of selectArchived.
func (s *state) listKeptChanges(e Erasure, archived []Candidate) (kept []KeptChanges) {
	for _, c := range archived {
		if slices.Contains(e.Selected, c.Target) || !slices.ContainsFunc(e.Ranges, func(r ErasedRange) bool { return r.Subject == c.GetSubject() }) {
			continue
		}
		for _, number := range c.BackupNumbers {
			hasSelected := slices.ContainsFunc(archived, func(other Candidate) bool {
				return other.GetSubject() == c.GetSubject() && slices.Contains(e.Selected, other.Target) && slices.Contains(other.BackupNumbers, number)
			})
			if b, added := s.getBackup(number), (KeptChanges{number, c.GetSubject(), hasSelected}); b.IsContinuous && b.Stamp.Epoch < e.Stamp.Epoch && !slices.Contains(kept, added) {
				kept = append(kept, added)
			}
		}
	}
	return kept
}

// updateKeptBackups records which backups keep the changes of target after e, which selects it.
func (s *state) updateKeptBackups(e Erasure, target holder.Target) {
	delete(s.keptBackups, target)
	for _, kept := range e.Kept {
		if kept.HasSelected && kept.Subject == target.GetSubject() {
			s.keptBackups[target] = append(s.keptBackups[target], kept.BackupNumber)
		}
	}
}

// isKeptFor reports whether a retained backup keeps the changes of a holder that e selects, because it also has c. Sparing c then
// does not complete e.
func (s *state) isKeptFor(e *Erasure, c Candidate) bool {
	return slices.ContainsFunc(e.Selected, func(target holder.Target) bool {
		return target.GetSubject() == c.GetSubject() && slices.ContainsFunc(s.keptBackups[target], func(number uint64) bool {
			return slices.Contains(c.BackupNumbers, number) && !s.getBackup(number).IsRemoved()
		})
	})
}

// keepsChanges reports whether e destroys no change of subject in b.
func (e *Erasure) keepsChanges(b Backup, subject holder.Subject) bool {
	return subject == e.Subject && slices.Contains(e.SparedBackups, b.Number) ||
		slices.ContainsFunc(e.Kept, func(kept KeptChanges) bool { return kept.BackupNumber == b.Number && kept.Subject == subject })
}
