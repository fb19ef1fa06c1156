package repository

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
)

// Candidate is an unerased holder of an erasure's key.
type Candidate struct {
	holder.Target
	// BackupNumbers holds the Backup.Number of the earlier backups that have its values.
	BackupNumbers []uint64
}

// Decision divides the holders of an erasure's key.
type Decision struct {
	// Selected holds the targets that the erasure means, and Spared those that its caller has excluded.
	Selected, Spared []holder.Target
	// Undecided holds those about which the caller must be asked.
	Undecided []Candidate
}

// decideHolders is the rule of erasure. Without an answer, request means the key's last holder in the cluster, or else the
// only one of candidates if that is in the named table. Every other candidate is undecided.
//
// isSuperseded means that candidates may have changed since the caller answered, so that only the holders which request
// names are selected.
func decideHolders(request holder.Request, candidates []Candidate, isSuperseded bool, getBackupID func(number uint64) string) Decision {
	switch request.Answer {
	case holder.Repeated:
		return Decision{}
	case holder.Unconfirmed:
		return Decision{Undecided: []Candidate{{Target: request.Last}}}
	}
	d := Decision{Selected: slices.Clone(request.Erased)}
	hasLast := request.Last != holder.Target{}
	others := slices.DeleteFunc(slices.Clone(candidates), func(c Candidate) bool { return c.Target == request.Last })
	var ownTableCount int
	for _, c := range others {
		if c.Table == request.Subject.Table {
			ownTableCount++
		}
	}
	for _, c := range candidates {
		isLast, isOwnTable := c.Target == request.Last, c.Table == request.Subject.Table
		isSelected, isDecided := false, true
		switch request.Answer {
		case holder.Both:
			isSelected = true
		case holder.ListedHolders:
			isSelected = slices.Contains(request.Holders, c.Holder)
		case holder.ListedBackups:
			isSelected = slices.ContainsFunc(c.BackupNumbers, func(number uint64) bool { return slices.Contains(request.BackupIDs, getBackupID(number)) })
		case holder.Former:
			isSelected, isDecided = !isLast, isLast || len(others) == 1
		case holder.Current:
			isSelected = !hasLast && isOwnTable
			isDecided = !isSelected || ownTableCount == 1
		default:
			isSelected, isDecided = true, !hasLast && isOwnTable && len(others) == 1
		}
		if isSuperseded && !isLast {
			isDecided = isSelected && (request.Answer == holder.ListedHolders || request.Answer == holder.ListedBackups)
		}
		switch {
		case slices.Contains(request.Erased, c.Target):
		case !isDecided:
			d.Undecided = append(d.Undecided, c)
		case isSelected:
			d.Selected = append(d.Selected, c.Target)
		case !isLast:
			d.Spared = append(d.Spared, c.Target)
		}
	}
	if hasLast && !slices.Contains(d.Selected, request.Last) {
		d.Spared = append(d.Spared, request.Last)
	}
	return d
}
