package backup

import (
	"bytes"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// The changes that precede a subject key are not bound to the owners that it gives them, and are never encrypted again. An erasure
// destroys their secrets through the subjects of their own rows instead, and finds those in an ownerIndex.

// ownerIndex lists the repository.OwnedChange of each owner, for one backup. It is immutable.
type ownerIndex struct {
	*temporaryStore
	// tables is the unboundTables.archived for which it was built, and declarations their listIndexedDeclarations.
	tables       []catalog.TableIdentity
	declarations []catalog.Declaration
}

func encodeOwner(owner holder.Subject) (w codec.Writer) {
	owner.Encode(&w)
	return w
}

func (x *ownerIndex) addChange(change repository.OwnedChange) error {
	w := encodeOwner(change.Owner)
	change.Subject.Encode(&w)
	change.Position.Encode(&w)
	change.OwnedFrom.Encode(&w)
	change.OwnedUntil.Encode(&w)
	return x.addEntry(append([]byte{0}, w...), []byte{0})
}

// listChanges returns the changes of owner, with backupID.
func (x *ownerIndex) listChanges(backupID string, owner holder.Subject) (changes []repository.OwnedChange, _ error) {
	prefix := append([]byte{0}, encodeOwner(owner)...)
	err := x.store.Scan(prefix, []byte{1}, false, func(key, _ []byte) (bool, error) {
		rest, hasPrefix := bytes.CutPrefix(key, prefix)
		if r := codec.NewReader(bytes.Clone(rest)); hasPrefix {
			changes = append(changes, repository.OwnedChange{
				BackupID: backupID, Owner: owner, Subject: holder.DecodeSubject(&r), Position: txn.DecodePosition(&r), OwnedFrom: txn.DecodePosition(&r), OwnedUntil: txn.DecodePosition(&r),
			})
		}
		return hasPrefix, nil
	})
	return changes, err
}
