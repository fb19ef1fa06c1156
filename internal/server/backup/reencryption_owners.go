package backup

import (
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// addOwners returns previous, the targets of found, and those to which the late links lead from there.
func (r *reencryption) addOwners(found *archive.Row, previous []holder.Target, live liveRows) ([]holder.Target, error) {
	var evidence ownerEvidence
	for _, capture := range r.captures {
		if err := r.addEvidence(&evidence, found, capture.catalog, capture.declarations, capture.getRow); err != nil {
			return nil, err
		}
	}
	paths, err := r.followOwnerPaths(found, previous, live)
	if err != nil {
		return nil, err
	}
	isDecided := func(targets []holder.Target) bool {
		return r.isDecided(previous, targets, evidence) &&
			!slices.ContainsFunc(paths.openLinks, func(link catalog.DroppedLink) bool { return !slices.Contains(evidence.links, link) })
	}
	targets, err := r.joinTargets(paths.subjectKeys, previous, slices.Concat(evidence.targets, paths.capturedTargets), live.catalog)
	if declaredAt := r.findUncapturedDeclaration(previous, targets); err == nil && (declaredAt != 0 || !isDecided(targets)) {
		var liveEvidence ownerEvidence
		if err := r.addEvidence(&liveEvidence, found, live.catalog, nil, live.getRow); err != nil {
			return nil, err
		}
		if declaredAt != 0 && liveEvidence.targets == nil {
			if err := r.checkReplacedBefore(found, declaredAt, live); err != nil {
				return nil, err
			}
		}
		evidence = ownerEvidence{
			append(evidence.targets, liveEvidence.targets...), append(evidence.links, liveEvidence.links...), append(evidence.completeLinks, liveEvidence.completeLinks...),
		}
		targets, err = r.joinTargets(paths.subjectKeys, previous, slices.Concat(evidence.targets, paths.capturedTargets), live.catalog)
	}
	if err == nil && !isDecided(targets) {
		err = r.newUnknownOwnerError(found)
	}
	// A continuous backup also restores the times after a row has passed to another owner, whose values the former one must not erase.
	if declared := appendMissingTargets(slices.Clone(previous), evidence.targets); r.writer.ledgerEntry.IsContinuous && live.catalog.ClusterVersion >= 5 &&
		r.hadValuesAtDeclarations(declared, evidence) {
		return declared, err
	}
	return targets, err
}

// hadValuesAtDeclarations reports whether each late link from targets has applied to a row with all values of the backed-up one.
func (r *reencryption) hadValuesAtDeclarations(targets []holder.Target, evidence ownerEvidence) bool {
	return evidence.completeLinks != nil && !slices.ContainsFunc(r.missing, func(link catalog.MissingLink) bool {
		return containsTable(targets, link.Child) && !slices.Contains(evidence.completeLinks, link.DroppedLink)
	})
}

// ownerEvidence is what the cluster's rows that have had a value of a backed-up row say about its owners.
type ownerEvidence struct {
	targets []holder.Target
	// links holds the late links that applied to those rows, whether or not they named an owner.
	links []catalog.DroppedLink
	// completeLinks holds those of links whose row had all values of the backed-up one.
	completeLinks []catalog.DroppedLink
}

// addEvidence adds what the rows of getRow, which have the catalog c and are as of declarations, say about found. A declaration also
// decides the later ones on its column, as it would if the backup had been rewritten in between.
func (r *reencryption) addEvidence(evidence *ownerEvidence, found *archive.Row, c *catalog.Catalog, declarations []catalog.Declaration,
	getRow func(txn.Key) (row.Row, error),
) error {
	targets, hasAllValues, err := r.readLiveTargets(found, c, getRow)
	r.addAppliedLinks(evidence, targets, hasAllValues, c, declarations)
	return err
}

// addAppliedLinks adds targets, which are those of a row of c as of declarations, and the late links that have applied to that row.
func (r *reencryption) addAppliedLinks(evidence *ownerEvidence, targets []holder.Target, hasAllValues bool, c *catalog.Catalog, declarations []catalog.Declaration) {
	evidence.targets = append(evidence.targets, targets...)
	for _, link := range r.missing {
		parent := c.FindTableByIdentity(link.Parent)
		isApplied := parent != nil && slices.Contains(c.ListChildLinks(parent), link.DroppedLink) || slices.ContainsFunc(declarations, func(declared catalog.Declaration) bool {
			return sharesOwnerColumn(declared.DroppedLink, link.DroppedLink) && !hasDeclaration(c, link.GetDeclaration()) && link.GetDeclaration().DeclaredAt != 0
		})
		if isApplied && containsTable(targets, link.Child) {
			if evidence.links = append(evidence.links, link.DroppedLink); hasAllValues {
				evidence.completeLinks = append(evidence.completeLinks, link.DroppedLink)
			}
		}
	}
}

// findUncapturedDeclaration returns the earliest time at which an owner link from one of targets was declared without a capture, or 0.
func (r *reencryption) findUncapturedDeclaration(previous, targets []holder.Target) (earliest txn.Time) {
	for _, link := range r.missing {
		declared := link.GetDeclaration()
		isCaptured := slices.ContainsFunc(r.captures, func(capture *declarationCapture) bool { return slices.Contains(capture.declarations, declared) })
		// A link applies to a row only since the declaration that connects the row to its child.
		isCaptured = isCaptured || !containsTable(previous, link.Child) &&
			slices.ContainsFunc(r.connectedTables[declared], func(identity catalog.TableIdentity) bool { return containsTable(targets, identity) })
		if isCaptured || link.OwnerField < 0 || declared.DeclaredAt == 0 || slices.Contains(r.current.AddedLinks, declared) {
			continue
		}
		if containsTable(targets, link.Child) && (earliest == 0 || declared.DeclaredAt < earliest) {
			earliest = declared.DeclaredAt
		}
	}
	return earliest
}

// checkReplacedBefore fails unless the live row of found, which has none of its values, was last written before declaredAt.
// Otherwise those values may have had another owner at that time than the backup's column names.
func (r *reencryption) checkReplacedBefore(found *archive.Row, declaredAt txn.Time, live liveRows) error {
	if key := r.buildLiveKey(found, live.catalog); key != nil {
		if stored, writtenAt, err := live.readRow(key); err != nil || stored != nil && writtenAt < declaredAt {
			return err
		}
	}
	return r.newUnknownOwnerError(found)
}

func (r *reencryption) newUnknownOwnerError(found *archive.Row) error {
	return fmt.Errorf("the owner of a row of table %q, which got a subject key later, is unknown: delete the backup", r.graph.catalog.GetTable(found.Key.GetRelation()).Name)
}

// buildLiveKey returns the key of found in c, or nil if that lacks its table.
func (r *reencryption) buildLiveKey(found *archive.Row, c *catalog.Catalog) txn.Key {
	if t := c.FindTableByIdentity(r.identities[found.Key.GetRelation()]); t != nil {
		return append(txn.NewKey(r.region, t.ID), found.Key[txn.KeyPrefixLength:]...)
	}
	return nil
}

// joinTargets returns previous, the further targets of subjectKeys, which are keys of the backup, and liveTargets.
func (r *reencryption) joinTargets(subjectKeys []txn.Key, previous, liveTargets []holder.Target, live *catalog.Catalog) (_ []holder.Target, err error) {
	targets := slices.Clone(previous)
	for i := 0; i < len(subjectKeys) && err == nil; i++ {
		subject := holder.Subject{Table: holder.Table(r.identities[subjectKeys[i].GetRelation()]), Key: string(subjectKeys[i].PartitionValue())}
		isSubject := func(target holder.Target) bool { return target.GetSubject() == subject }
		if slices.ContainsFunc(previous, isSubject) {
			continue
		}
		var target holder.Target
		var isRecorded bool
		if target, isRecorded, err = r.readBackupTarget(subjectKeys[i], subject, live); isRecorded || !slices.ContainsFunc(liveTargets, isSubject) {
			targets = append(targets, target)
		}
	}
	if err != nil {
		return nil, err
	}
	return appendMissingTargets(targets, liveTargets), nil
}

func appendMissingTargets(targets, added []holder.Target) []holder.Target {
	for _, target := range added {
		if !slices.Contains(targets, target) {
			targets = append(targets, target)
		}
	}
	return targets
}

// isDecided reports whether each late link from targets, which extend previous, leads to an owner or is known to name none.
func (r *reencryption) isDecided(previous, targets []holder.Target, evidence ownerEvidence) bool {
	for _, link := range r.missing {
		if containsTable(targets, link.Child) && !containsTable(targets, link.Parent) && !r.wasDecided(link, previous) && !slices.Contains(evidence.links, link.DroppedLink) {
			return false
		}
	}
	return true
}

// wasDecided reports whether previous, the targets of a row, already reflect the column of link.
func (r *reencryption) wasDecided(link catalog.MissingLink, previous []holder.Target) bool {
	wasAdded := slices.ContainsFunc(r.current.AddedLinks, func(added catalog.Declaration) bool { return sharesOwnerColumn(added.DroppedLink, link.DroppedLink) })
	return link.IsResumed || wasAdded && containsTable(previous, link.Child)
}

func containsTable(targets []holder.Target, identity catalog.TableIdentity) bool {
	return slices.ContainsFunc(targets, func(target holder.Target) bool { return target.Table == holder.Table(identity) })
}

func (r *reencryption) findRow(key txn.Key) (row.Row, error) {
	r.finderMutex.Lock()
	defer r.finderMutex.Unlock()
	return r.finder.FindRow(key)
}

// readBackupTarget returns the holder of subject, which has subjectKey, in the backup. If that did not record the holders of
// its table, the key may have been reused since, so it returns a holder that only this backup has.
func (r *reencryption) readBackupTarget(subjectKey txn.Key, subject holder.Subject, live *catalog.Catalog) (_ holder.Target, isRecorded bool, _ error) {
	c, identity := r.graph.catalog, catalog.TableIdentity(subject.Table)
	if t := c.FindTableByIdentity(identity); t != nil && r.graph.recordsHolders[c.FindTableByIdentity(c.GetHolderSource(t).Table).ID] {
		target, err := c.ReadTarget(subjectKey, r.findRow)
		return target, true, err
	}
	source, exists := live.FindHolderSource(identity)
	if !exists {
		source = catalog.HolderSource{Table: identity}
	}
	target := newZeroTarget(source, subject)
	if t := live.FindTableByIdentity(source.Table); t != nil && live.RecordsHolders(t) {
		target.Holder.Insertion = r.writer.getOwnInsertion()
	}
	return target, false, nil
}

// readLiveTargets returns the targets of the live row with the key of found, or nil unless that has a reference of found.
// hasAllValues means that it has every reference of found.Values.
func (r *reencryption) readLiveTargets(found *archive.Row, live *catalog.Catalog, getLiveRow func(txn.Key) (row.Row, error),
) (_ []holder.Target, hasAllValues bool, _ error) {
	key := r.buildLiveKey(found, live)
	if key == nil {
		return nil, false, nil
	}
	stored, err := getLiveRow(key)
	if err != nil || !slices.ContainsFunc(slices.Collect(found.Row.IterateReferences()), stored.RefersTo) {
		return nil, false, err
	}
	subjectKeys, err := live.ListSubjectKeys(key, prependRow(&archive.Row{Key: key, Row: stored}, getLiveRow))
	if err != nil {
		return nil, false, err
	}
	hasAllValues = true
	for reference := range found.Values.All() {
		hasAllValues = hasAllValues && stored.RefersTo(reference)
	}
	targets, err := readTargets(live, subjectKeys, getLiveRow)
	return targets, hasAllValues, err
}
