package backup

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// addOwners adds the owners of reference, a value of change, to binding. It fails unless each link that the change lacks then leads
// to an owner, or is known to name none.
func (r *rebinding) addOwners(binding *rowcipher.ChangeBinding, change *archive.Row, reference txn.Reference) error {
	t := r.catalog.FindTableByIdentity(catalog.TableIdentity(binding.Subjects[0].Table))
	if t == nil {
		return r.newUnknownOwnerError(binding)
	}
	key := append(txn.NewKey(change.Key.GetHome(), t.ID), change.Key[txn.KeyPrefixLength:]...)
	first, last, err := r.findLifetime(key, change.Position, reference)
	if err != nil {
		return err
	} else if first == (txn.Position{}) {
		// The table was truncated or rewritten without the value.
		return r.checkOwners(binding, change, reference, txn.Position{})
	}
	for _, position := range []txn.Position{first, last} {
		keys, err := r.listSubjectKeys(key, position)
		for i := 0; i < len(keys) && err == nil; i++ {
			err = r.addOwner(binding, keys[i], position)
		}
		if err != nil {
			return err
		}
	}
	return r.checkOwners(binding, change, reference, last)
}

// listSubjectKeys returns those of the row at key as of position. It ignores the columns that follow position, whose defaults name no owner yet.
func (r *rebinding) listSubjectKeys(key txn.Key, position txn.Position) ([]txn.Key, error) {
	readRow := func(key txn.Key) (row.Row, error) { return r.history.readRow(key, position) }
	return r.catalog.FollowLinks(key, readRow, func(child txn.RelationID) []catalog.Link {
		return slices.DeleteFunc(slices.Clone(r.graph.listLinks(child)), func(link catalog.Link) bool {
			return isOwnerLink(link) && position.Era < r.catalog.fieldEras[r.catalog.GetTable(child).GetIdentity()][link.OwnerField]
		})
	})
}

// findLifetime returns the first run of positions from start through horizon at which the row at key has reference. first is
// zero if there is none.
func (r *rebinding) findLifetime(key txn.Key, start txn.Position, reference txn.Reference) (first, last txn.Position, _ error) {
	last = r.horizon
	err := r.history.scanVersions(key, start, func(version *archive.Row) bool {
		hasValue := version.Row.RefersTo(reference)
		if hasValue && first == (txn.Position{}) {
			first = version.Position
		} else if !hasValue {
			last = version.Position.GetPredecessor()
		}
		return hasValue
	})
	return first, last, err
}

func (r *rebinding) addOwner(binding *rowcipher.ChangeBinding, key txn.Key, position txn.Position) error {
	identity := r.catalog.GetTable(key.GetRelation()).GetIdentity()
	owner := rowcipher.Owner{Subject: holder.Subject{Table: holder.Table(identity), Key: string(key.PartitionValue())}, Position: position}
	if slices.Contains(binding.Subjects, owner.Subject) || slices.Contains(binding.Owners, owner) {
		return nil
	}
	if isUnique, err := r.isHolderKnown(key, identity, position); err != nil {
		return err
	} else if !isUnique {
		return r.newUnknownOwnerError(binding)
	}
	binding.Owners, r.ownerTables[identity] = append(binding.Owners, owner), true
	return nil
}

// isHolderKnown reports whether an erasure can tell the holder that key had at position from the later ones. A table that had no
// personal values has recorded no holders, so its row must have lasted until it did.
func (r *rebinding) isHolderKnown(key txn.Key, identity catalog.TableIdentity, position txn.Position) (bool, error) {
	era, isRecorded := r.catalog.recordingEras[identity]
	if !isRecorded {
		t := r.live.FindTableByIdentity(identity)
		return t != nil && !r.live.RecordsHolders(t), nil
	} else if era <= position.Era {
		return true, nil
	}
	stored, err := r.history.readRow(key, position)
	isKnown := stored != nil
	scanErr := r.history.scanVersions(key, position, func(version *archive.Row) bool {
		isKnown = isKnown && (len(version.Row) > 0 || version.Position.Era >= era)
		return isKnown
	})
	return isKnown, cmp.Or(err, scanErr)
}

// checkOwners takes the last position at which the row of change is known to have had reference.
func (r *rebinding) checkOwners(binding *rowcipher.ChangeBinding, change *archive.Row, reference txn.Reference, last txn.Position) error {
	for _, declared := range r.listLackedLinks(*binding, change.Position) {
		era := r.declaredEras[declared]
		// The row had the value at the declaration, and the catalog still has the link.
		isDecided := last.Era >= era && r.hasLink(declared.DroppedLink)
		if era == absentEra {
			subjects, isCaptured, err := r.readCapturedSubjects(declared, binding, change.Key, reference)
			if err != nil {
				return err
			} else if !isCaptured || slices.ContainsFunc(subjects, func(subject holder.Subject) bool { return !binding.HasSubject(subject) }) {
				return r.newUnknownOwnerError(binding)
			}
			isDecided = subjects != nil
		}
		if !isDecided && !binding.HasTable(holder.Table(declared.Parent)) {
			return r.newUnknownOwnerError(binding)
		}
	}
	return nil
}

func (r *rebinding) hasLink(link catalog.DroppedLink) bool {
	parent := r.catalog.FindTableByIdentity(link.Parent)
	return parent != nil && slices.Contains(r.catalog.ListChildLinks(parent), link)
}

// readCapturedSubjects returns those of the cluster's row with the elements of key as of declared, or nil unless that had reference.
// The cluster may have given the value another owner after the end of the chain.
func (r *rebinding) readCapturedSubjects(declared catalog.Declaration, binding *rowcipher.ChangeBinding, key txn.Key, reference txn.Reference) (subjects []holder.Subject, isCaptured bool, _ error) {
	capture := r.captures[declared]
	if capture == nil {
		return nil, false, nil
	}
	t := capture.catalog.FindTableByIdentity(catalog.TableIdentity(binding.Subjects[0].Table))
	if t == nil {
		return nil, true, nil
	}
	key = append(txn.NewKey(key.GetHome(), t.ID), key[txn.KeyPrefixLength:]...)
	if stored, err := capture.getRow(key); err != nil || !stored.RefersTo(reference) {
		return nil, true, err
	}
	keys, err := capture.catalog.ListSubjectKeys(key, capture.getRow)
	for _, key := range keys {
		subjects = append(subjects, holder.Subject{Table: holder.Table(capture.catalog.GetTable(key.GetRelation()).GetIdentity()), Key: string(key.PartitionValue())})
	}
	return subjects, true, err
}

func (r *rebinding) newUnknownOwnerError(binding *rowcipher.ChangeBinding) error {
	summary, _ := r.catalog.FindLastSummary(catalog.TableSummary{TableIdentity: catalog.TableIdentity(binding.Subjects[0].Table)})
	return fmt.Errorf("the owner of an archived change of table %q, which got a subject key later, is unknown: delete the backup", summary.Name)
}
