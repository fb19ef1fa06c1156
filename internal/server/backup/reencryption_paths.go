package backup

import (
	"bytes"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// ownerPaths is where the late links lead from a backed-up row, and from the owners that an earlier rewrite has taken from the cluster.
type ownerPaths struct {
	// subjectKeys are keys of the backup.
	subjectKeys     []txn.Key
	capturedTargets []holder.Target
	// openLinks holds the new links for which the owner of such an added owner is unknown.
	openLinks []catalog.DroppedLink
}

func (p *ownerPaths) hasKey(key txn.Key) bool {
	return slices.ContainsFunc(p.subjectKeys, func(other txn.Key) bool { return bytes.Equal(key, other) })
}

// followOwnerPaths starts at found, and at each of previous that the backup's columns do not name.
func (r *reencryption) followOwnerPaths(found *archive.Row, previous []holder.Target, live liveRows) (paths ownerPaths, err error) {
	paths.subjectKeys, err = r.graph.followLinks(found.Key, prependRow(found, r.findRow))
	for i := 0; i < len(previous) && err == nil && live.catalog.ClusterVersion >= 5; i++ {
		err = r.followAddedOwner(&paths, previous[i], previous, live)
	}
	return paths, err
}

// followAddedOwner follows the new links from owner, an element of previous. The row had another owner in the backup, so the backup's
// row of this one proves nothing. The captures decide, unless it may have got their owner after it lost the value.
func (r *reencryption) followAddedOwner(paths *ownerPaths, owner holder.Target, previous []holder.Target, live liveRows) (err error) {
	identity := catalog.TableIdentity(owner.Table)
	tables := []catalog.TableIdentity{identity}
	if r.listNewLinks(tables, previous) == nil {
		return nil // previous has the owners above it too
	}
	var backupKeys []txn.Key
	if t := r.graph.catalog.FindTableByIdentity(identity); t != nil {
		start := append(txn.NewKey(r.region, t.ID), owner.Holder.Key...)
		if paths.hasKey(start) {
			return nil
		} else if backupKeys, err = r.graph.followLinks(start, r.findRow); err != nil {
			return err
		}
	}
	for _, key := range backupKeys {
		tables = append(tables, r.identities[key.GetRelation()])
	}
	if !slices.ContainsFunc(r.listNewLinks(tables, previous), func(link catalog.DroppedLink) bool { return link.OwnerField >= 0 }) {
		paths.subjectKeys = append(paths.subjectKeys, slices.DeleteFunc(backupKeys, paths.hasKey)...)
		return nil
	}
	captured, err := r.readCapturedOwners(owner)
	if err != nil {
		return err
	} else if isConfirmed, err := r.isConfirmed(owner, backupKeys, captured.targets, live); err != nil {
		return err
	} else if !isConfirmed {
		captured = ownerEvidence{}
	}
	for _, target := range captured.targets {
		tables = append(tables, catalog.TableIdentity(target.Table))
	}
	paths.capturedTargets = append(paths.capturedTargets, captured.targets...)
	paths.openLinks = append(paths.openLinks, slices.DeleteFunc(r.listNewLinks(tables, previous), func(link catalog.DroppedLink) bool {
		return slices.Contains(captured.links, link)
	})...)
	return nil
}

// listNewLinks returns the late links from tables that previous does not reflect.
func (r *reencryption) listNewLinks(tables []catalog.TableIdentity, previous []holder.Target) (links []catalog.DroppedLink) {
	for _, link := range r.missing {
		if slices.Contains(tables, link.Child) && !r.wasDecided(link, previous) {
			links = append(links, link.DroppedLink)
		}
	}
	return links
}

// readCapturedOwners returns what the captures that have the row of owner, with the same holder, say about its owners.
func (r *reencryption) readCapturedOwners(owner holder.Target) (evidence ownerEvidence, _ error) {
	for _, capture := range r.captures {
		c := capture.catalog
		t := c.FindTableByIdentity(catalog.TableIdentity(owner.Table))
		if t == nil {
			continue
		}
		key := append(txn.NewKey(r.region, t.ID), owner.Holder.Key...)
		if stored, err := capture.getRow(key); err != nil {
			return evidence, err
		} else if stored == nil {
			continue
		}
		keys, err := c.ListSubjectKeys(key, capture.getRow)
		if err != nil {
			return evidence, err
		}
		targets, err := readTargets(c, keys, capture.getRow)
		if err != nil {
			return evidence, err
		} else if slices.Contains(targets, owner) {
			r.addAppliedLinks(&evidence, targets, false, c, capture.declarations)
		}
	}
	return evidence, nil
}

// isConfirmed reports whether owner had the owners in captured while it had the value. backupKeys start with its key, or are nil.
func (r *reencryption) isConfirmed(owner holder.Target, backupKeys []txn.Key, captured []holder.Target, live liveRows) (bool, error) {
	if len(backupKeys) > 1 {
		backedUp, isRecorded, err := r.readBackupTarget(backupKeys[0], owner.GetSubject(), live.catalog)
		if err != nil || !isRecorded || backedUp == owner {
			// The backup may have the same holder, which then must have the same owners.
			return !slices.ContainsFunc(backupKeys, func(key txn.Key) bool {
				subject := holder.Subject{Table: holder.Table(r.identities[key.GetRelation()]), Key: string(key.PartitionValue())}
				return !slices.ContainsFunc(captured, func(target holder.Target) bool { return target.GetSubject() == subject })
			}), err
		}
	}
	// Otherwise its row must be older than the declaration at which it had the value.
	t := live.catalog.FindTableByIdentity(catalog.TableIdentity(owner.Table))
	if t == nil {
		return false, nil
	}
	stored, writtenAt, err := live.readRow(append(txn.NewKey(r.region, t.ID), owner.Holder.Key...))
	return stored != nil && !slices.ContainsFunc(r.current.AddedLinks, func(added catalog.Declaration) bool {
		return added.DeclaredAt != 0 && added.DeclaredAt <= writtenAt
	}), err
}
