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

// archivedValue is one value of change while it gets its owners.
type archivedValue struct {
	rowcipher.ChangeBinding
	change    *archive.Row
	reference txn.Reference
	// provenTables holds the tables in which a path of existing rows has led to an owner.
	provenTables []holder.Table
}

// addOwners adds the owners of v to its binding. A value that its row has at the declarations belongs to the owners of that time
// alone, as in the cluster. It fails unless each link that the change lacks then leads to an owner, or is known to name none.
func (r *rebinding) addOwners(v *archivedValue) error {
	t := r.catalog.FindTableByIdentity(catalog.TableIdentity(v.Subjects[0].Table))
	if t == nil {
		return r.newUnknownOwnerError(v)
	}
	key := append(txn.NewKey(v.change.Key.GetHome(), t.ID), v.change.Key[txn.KeyPrefixLength:]...)
	first, last, err := r.findLifetime(key, v.change.Position, v.reference)
	if err != nil {
		return err
	}
	// provenEra is the last in which the row has had the value and all its owners. It is 0 after a truncation or a rewrite without the value.
	var provenEra txn.Era
	if first != (txn.Position{}) {
		if isComplete, err := r.addOwnersAt(v, key, last); err != nil {
			return err
		} else if isComplete {
			provenEra = last.Era
		}
		if isLive, _, err := r.checkLinks(v, provenEra); isLive || err != nil {
			return err
		} else if _, err := r.addOwnersAt(v, key, first); err != nil {
			return err
		}
	}
	_, isKnown, err := r.checkLinks(v, provenEra)
	if err == nil && !isKnown {
		return r.newUnknownOwnerError(v)
	}
	return err
}

// addOwnersAt adds the owners that the row at key has at position. isComplete means that the row of each exists. Otherwise a column
// may hold a placeholder, or further owners may be missing.
func (r *rebinding) addOwnersAt(v *archivedValue, key txn.Key, position txn.Position) (isComplete bool, _ error) {
	keys, err := r.listSubjectKeys(key, position)
	if err != nil {
		return false, err
	}
	var tables []holder.Table
	isComplete = true
	for _, key := range keys {
		t := r.catalog.GetTable(key.GetRelation())
		identity := t.GetIdentity()
		owner := rowcipher.Owner{Subject: holder.Subject{Table: holder.Table(identity), Key: string(key.PartitionValue())}, Position: position}
		if tables = append(tables, owner.Table); slices.Contains(v.Subjects, owner.Subject) {
			continue
		}
		stored, err := r.history.readRow(key, position)
		if err != nil {
			return false, err
		} else if isKnown, err := r.isHolderKnown(key, identity, position, stored != nil); err != nil || !isKnown {
			return false, cmp.Or(err, r.newUnknownOwnerError(v))
		} else if !slices.Contains(v.Owners, owner) {
			v.Owners, r.ownerTables[identity] = append(v.Owners, owner), true
		}
		if len(t.GetKeyColumns()) > 1 && r.catalog.GetHolderSource(t).Table != identity {
			continue // key is only a prefix in t, and keys also has that of its subject
		} else if stored == nil {
			isComplete = false
		} else if err := r.noteUnrecordedHolder(key, owner); err != nil {
			return false, err
		}
	}
	if isComplete {
		v.provenTables = append(v.provenTables, tables...)
	}
	return isComplete, nil
}

// listSubjectKeys returns those of the row at key as of position. It ignores the columns that follow position, whose defaults name no owner yet.
func (r *rebinding) listSubjectKeys(key txn.Key, position txn.Position) ([]txn.Key, error) {
	readRow := func(key txn.Key) (row.Row, error) { return r.history.readRow(key, position) }
	return r.catalog.FollowLinks(key, readRow, func(child txn.RelationID) []catalog.Link {
		return slices.DeleteFunc(slices.Clone(r.graph.listLinks(child)), func(link catalog.Link) bool {
			return isOwnerLink(link) && position.Era < r.catalog.columnEras[columnID{r.catalog.GetTable(child).GetIdentity(), link.OwnerField}]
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

// buildDeletionKey returns the key under which history lists the deletions of the row at key. No row of its relation has as many elements.
func buildDeletionKey(key txn.Key) txn.Key { return slices.Clip(key).AppendNull() }

// isHolderKnown reports whether an erasure can tell the holder that key had at position from the later ones. A table that had no
// personal values has recorded no holders, so its row must have lasted until it did.
func (r *rebinding) isHolderKnown(key txn.Key, identity catalog.TableIdentity, position txn.Position, hasRow bool) (bool, error) {
	era, isRecorded := r.catalog.recordingEras[identity]
	if !isRecorded {
		t := r.live.FindTableByIdentity(identity)
		return t != nil && !r.live.RecordsHolders(t), nil
	} else if era <= position.Era {
		return true, nil
	}
	isKnown := hasRow
	err := r.history.scanVersions(buildDeletionKey(key), position, func(deletion *archive.Row) bool {
		isKnown = isKnown && deletion.Position.Era >= era
		return false
	})
	return isKnown, err
}

// noteUnrecordedHolder adds owner, whose row is at key, to unrecordedHolders if it has no holder row, and the backup's first part
// has registered no holder of its table.
func (r *rebinding) noteUnrecordedHolder(key txn.Key, owner rowcipher.Owner) error {
	if r.catalog.recordingEras[catalog.TableIdentity(owner.Table)] == 0 {
		return nil
	}
	target, err := r.catalog.ReadTarget(key, func(key txn.Key) (row.Row, error) { return r.history.readRow(key, owner.Position) })
	if err == nil && target.Holder.Insertion == (holder.Insertion{}) {
		r.unrecordedHolders[target] = true
	}
	return err
}

// checkLinks examines the links that the change of v lacks. isLive means that its row had v at each declaration, with the owners that
// v has so far. isKnown means that this holds for each link that leads to no proven owner.
func (r *rebinding) checkLinks(v *archivedValue, provenEra txn.Era) (isLive, isKnown bool, _ error) {
	isLive, isKnown = true, true
	for _, declared := range r.listLackedLinks(v.ChangeBinding, v.change.Position) {
		era := r.declaredEras[declared]
		hadValue := provenEra >= era && r.hasLink(declared.DroppedLink)
		if era == absentEra {
			subjects, isCaptured, err := r.readCapturedSubjects(declared, v)
			if err != nil || !isCaptured || slices.ContainsFunc(subjects, func(subject holder.Subject) bool { return !v.HasSubject(subject) }) {
				return false, false, err
			}
			hadValue = subjects != nil
		}
		// An owner through an earlier subject key proves only a link that the catalog has lost.
		hasOwner := slices.Contains(v.provenTables, holder.Table(declared.Parent)) || era != absentEra && !r.hasLink(declared.DroppedLink) && v.HasTable(holder.Table(declared.Parent))
		isLive, isKnown = isLive && hadValue, isKnown && (hadValue || hasOwner)
	}
	return isLive, isKnown, nil
}

func (r *rebinding) hasLink(link catalog.DroppedLink) bool {
	parent := r.catalog.FindTableByIdentity(link.Parent)
	return parent != nil && slices.Contains(r.catalog.ListChildLinks(parent), link)
}

// readCapturedSubjects returns those of the cluster's row of v as of declared, or nil unless that had v.
// The cluster may have given the value another owner after the end of the chain.
func (r *rebinding) readCapturedSubjects(declared catalog.Declaration, v *archivedValue) (subjects []holder.Subject, isCaptured bool, _ error) {
	capture := r.captures[declared]
	if capture == nil {
		return nil, false, nil
	}
	t := capture.catalog.FindTableByIdentity(catalog.TableIdentity(v.Subjects[0].Table))
	if t == nil {
		return nil, true, nil
	}
	key := append(txn.NewKey(v.change.Key.GetHome(), t.ID), v.change.Key[txn.KeyPrefixLength:]...)
	if stored, err := capture.getRow(key); err != nil || !stored.RefersTo(v.reference) {
		return nil, true, err
	}
	keys, err := capture.catalog.ListSubjectKeys(key, capture.getRow)
	for _, key := range keys {
		subjects = append(subjects, holder.Subject{Table: holder.Table(capture.catalog.GetTable(key.GetRelation()).GetIdentity()), Key: string(key.PartitionValue())})
	}
	return subjects, true, err
}

func (r *rebinding) newUnknownOwnerError(v *archivedValue) error {
	summary, _ := r.catalog.FindLastSummary(catalog.TableSummary{TableIdentity: catalog.TableIdentity(v.Subjects[0].Table)})
	return fmt.Errorf("the owner of an archived change of table %q, which got a subject key later, is unknown: delete the backup", summary.Name)
}
