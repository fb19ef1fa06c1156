package repository

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
)

// OwnedChange is a change of a continuous backup that belongs to Owner through a later subject key, and so is not bound to it.
type OwnedChange struct {
	BackupID string
	// Subject is that of the change's own row.
	Owner, Subject holder.Subject
	// Position is zero for all changes of Subject, whose key is that of Owner.
	Position txn.Position
	// The change's values belonged to Owner from OwnedFrom up to but excluding OwnedUntil.
	OwnedFrom, OwnedUntil txn.Position
}

// BackupRange is an ErasedRange of only one backup, in the positions of that backup's epoch.
type BackupRange struct {
	BackupNumber uint64
	ErasedRange
}

func (b BackupRange) encode(w *codec.Writer) {
	w.PutUint(b.BackupNumber)
	b.ErasedRange.encode(w)
}

func decodeBackupRange(r *codec.Reader) BackupRange {
	return BackupRange{r.GetUint(), decodeErasedRange(r)}
}

// listOwnedRanges returns Erasure.OwnedRanges for e, which has its Ranges.
func (s *state) listOwnedRanges(e Erasure, changes []OwnedChange) (ranges []BackupRange) {
	for _, change := range changes {
		b := s.findBackup(change.BackupID)
		for _, erased := range e.listRanges(b) {
			switch {
			case erased.Subject != change.Owner:
			case change.Position == txn.Position{}:
				ranges = append(ranges, BackupRange{b.Number, ErasedRange{change.Subject, erased.Start, erased.End}})
			case erased.Start.Less(change.OwnedUntil) && change.OwnedFrom.Less(erased.End):
				end := change.Position
				if end.TieBreak++; end.TieBreak == 0 {
					end.Time++
				}
				ranges = append(ranges, BackupRange{b.Number, ErasedRange{change.Subject, change.Position, end}})
			}
		}
	}
	return compactRanges(ranges)
}

// compactRanges removes the repeated elements of ranges.
func compactRanges(ranges []BackupRange) []BackupRange {
	isListed := map[BackupRange]bool{}
	return slices.DeleteFunc(ranges, func(r BackupRange) (isRepeated bool) {
		isRepeated, isListed[r] = isListed[r], true
		return isRepeated
	})
}
