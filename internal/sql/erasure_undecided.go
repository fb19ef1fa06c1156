package sql

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// An undecided erasure is a deferred one that has left out an ambiguous table or key holder of a backup. It stays pending
// until those backups are deleted, or until a domicile.erase_reused_key with its arguments is purged.

// IsUndecided reports whether e, a pending erasure, had undecided backups at its commit.
func (e Erasure) IsUndecided() bool { return len(e.DecodeReach().undecidedBackups) > 0 }

// listUndecidedBackups returns "backup:NAME" for each undecided backup of e that is still registered.
func (e Erasure) listUndecidedBackups(c *eval.Context) (names []string, err error) {
	undecided := e.DecodeReach().undecidedBackups
	if len(undecided) == 0 {
		return nil, nil
	}
	backups, err := catalog.ListBackups(c.Store)
	for _, backup := range backups {
		if slices.Contains(undecided, backup.Name) {
			names = append(names, "backup:"+backup.Name)
		}
	}
	return names, err
}

// listDecidedErasures returns the earlier undecided erasures that e, the pending erasure at key, decides.
func (e Erasure) listDecidedErasures(c *eval.Context, key txn.Key) (decided []Erasure, err error) {
	if holder := e.DecodeReach().holder; holder != currentHolder && holder != bothHolders || e.IsUndecided() {
		return nil, nil
	}
	err = c.Store.Scan(txn.Span{Start: NewPendingErasureSpan(key.GetHome()).Start, End: key}, 0, func(_ txn.Key, stored row.Row) (bool, error) {
		if earlier := DecodeErasure(stored); earlier.SubjectTable == e.SubjectTable && earlier.SubjectID == e.SubjectID && earlier.IsUndecided() {
			decided = append(decided, earlier)
		}
		return true, nil
	})
	return decided, err
}
