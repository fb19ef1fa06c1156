package backup

import (
	"cmp"
	"context"
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// rebinding encrypts the changes that precede subject keys again. It binds each value to the owners that its row had at the
// declarations. If the row had lost the value by then, it takes those of the first and the last position with the value.
type rebinding struct {
	history *rowHistory
	keyring *repository.ChangeKeyring
	catalog *chainCatalog
	live    *catalog.Catalog
	graph   linkGraph
	// declaredEras holds the era of the declaration of each link that the changes may lack.
	declaredEras map[catalog.Declaration]txn.Era
	// horizon precedes every change that has all links.
	horizon txn.Position
	// captures has the cluster's rows as of each declaration that follows the chain.
	captures map[catalog.Declaration]*declarationCapture
	// ownerTables holds the tables of the owners that the rebinding adds.
	ownerTables map[catalog.TableIdentity]bool
	// unrecordedHolders holds those of the owners that neither the key store nor a holder row lists.
	unrecordedHolders map[holder.Target]bool
}

// rebindChanges gives the changes of b through last the links of declarations, which live or c has.
func (a *Agent) rebindChanges(ctx context.Context, view repositoryView, b *archive.Backup, c *chainCatalog, last archive.Increment, declarations []catalog.Declaration) (err error) {
	if c.damage != nil {
		return c.damage
	}
	r := newRebinding(c, view.catalog, last, declarations, a.lateLinks.capturer.awaitCaptures(ctx))
	if r.history, err = a.openRowHistory(b); err != nil {
		return err
	}
	defer r.history.close()
	increments, err := r.loadVersions(ctx, last.Number)
	if err != nil {
		return err
	} else if r.keyring, err = view.LoadChangeKeyring(view.FindBackup(b.ID)); err != nil {
		return err
	}
	// An erasure that is not acknowledged destroys its secrets too. So no file changes unless all owners are known.
	for _, increment := range increments {
		changes, err := r.history.chain.ReadChanges(increment)
		for i := 0; i < len(changes) && err == nil; i++ {
			_, err = r.listBindings(&changes[i])
		}
		if err = cmp.Or(err, context.Cause(ctx)); err != nil {
			return err
		}
	}
	if err := view.AddTables(b.ID, slices.DeleteFunc(c.ListBackupTables(), func(t catalog.BackupTable) bool { return !r.ownerTables[t.TableIdentity] })); err != nil {
		return err
	} else if err := view.RegisterTargets(view.FindBackup(b.ID), slices.Collect(maps.Keys(r.unrecordedHolders))); err != nil {
		return err
	}
	for _, increment := range increments {
		if err := cmp.Or(r.rewriteIncrement(increment), context.Cause(ctx)); err != nil {
			return err
		}
	}
	return r.history.chain.DeleteObsoleteSegments(r.history.last.Number)
}

func newRebinding(c *chainCatalog, live *catalog.Catalog, last archive.Increment, declarations []catalog.Declaration, captures []*declarationCapture) *rebinding {
	r := &rebinding{
		catalog: c, live: live, graph: newLinkGraph(c.Catalog), declaredEras: map[catalog.Declaration]txn.Era{},
		captures: map[catalog.Declaration]*declarationCapture{}, ownerTables: map[catalog.TableIdentity]bool{}, unrecordedHolders: map[holder.Target]bool{},
		horizon: txn.Position{Era: slices.Max(append(slices.Collect(maps.Values(c.declaredEras)), 0))},
	}
	missing := live.ListMissingLinks(c.Catalog, live.IsDescendantOf(c.Catalog, last.Time))
	for _, declared := range declarations {
		if r.declaredEras[declared] = c.declaredEras[declared.Child]; c.FindDeclarationTime(declared.Child) == declared.DeclaredAt {
			continue
		}
		r.declaredEras[declared], r.horizon = absentEra, last.Through.Position
		for _, capture := range captures {
			if slices.Contains(capture.declarations, declared) {
				r.captures[declared] = capture
			}
		}
		for _, link := range missing {
			if child, parent := c.FindTableByIdentity(link.Child), c.FindTableByIdentity(link.Parent); link.DroppedLink == declared.DroppedLink && link.HasColumn && child != nil && parent != nil {
				r.graph.addedLinks[child.ID] = append(r.graph.addedLinks[child.ID], catalog.Link{Child: child.ID, Parent: parent.ID, OwnerField: link.BackupField})
			}
		}
	}
	return r
}

// loadVersions fills history through horizon. It returns the increments whose changes have values that may lack a link.
func (r *rebinding) loadVersions(ctx context.Context, lastNumber uint64) (increments []archive.Increment, _ error) {
	isNeeded := r.selectRelations()
	for r.history.last.Number < lastNumber && !r.horizon.Less(r.history.last.Through.Position) {
		changes, err := r.history.readNextChanges(ctx)
		isAffected := false
		for i := 0; i < len(changes) && err == nil; i++ {
			if isNeeded[changes[i].Key.GetRelation()] && !r.horizon.Less(changes[i].Position) {
				if err = r.history.addVersion(&changes[i]); err == nil && len(changes[i].Row) == 0 {
					err = r.history.addVersion(&archive.Row{Key: buildDeletionKey(changes[i].Key), Position: changes[i].Position})
				}
			}
			if len(changes[i].Encrypted.Ciphertext) > 0 && !isAffected && err == nil {
				var binding rowcipher.ChangeBinding
				binding, err = rowcipher.DecodeChangeBinding(changes[i].Encrypted.Binding)
				isAffected = r.listLackedLinks(binding, changes[i].Position) != nil
			}
		}
		if err != nil {
			return nil, err
		} else if isAffected {
			increment := r.history.last
			increment.Tables = nil
			increments = append(increments, increment)
		}
	}
	return increments, r.history.commitEntries()
}

// selectRelations returns those whose rows have the values that the links lead from, or name their owners.
func (r *rebinding) selectRelations() map[txn.RelationID]bool {
	links := slices.Concat(r.catalog.ListFollowedLinks(), r.live.ListFollowedLinks())
	isSelected, isNeeded := map[catalog.TableIdentity]bool{}, map[txn.RelationID]bool{}
	for _, t := range r.catalog.ListTables() {
		ancestors := map[catalog.TableIdentity]bool{}
		markAncestors(ancestors, links, t.GetIdentity())
		for declared := range r.declaredEras {
			if ancestors[declared.Child] {
				maps.Copy(isSelected, ancestors)
			}
		}
	}
	for _, t := range r.catalog.ListTables() {
		isNeeded[t.ID] = isSelected[t.GetIdentity()]
		isNeeded[catalog.HolderRelation] = isNeeded[catalog.HolderRelation] || isNeeded[t.ID] && r.catalog.recordingEras[t.GetIdentity()] != 0
	}
	return isNeeded
}

// listLackedLinks returns the declarations that follow position, and whose child binding has.
func (r *rebinding) listLackedLinks(binding rowcipher.ChangeBinding, position txn.Position) (lacked []catalog.Declaration) {
	for declared, era := range r.declaredEras {
		if position.Era < era && binding.HasTable(holder.Table(declared.Child)) {
			lacked = append(lacked, declared)
		}
	}
	return lacked
}

// listBindings returns the bindings that replace that of change, or nil if it keeps that. Values with other owners get another one.
func (r *rebinding) listBindings(change *archive.Row) (bindings []rowcipher.ChangeBinding, _ error) {
	if len(change.Encrypted.Ciphertext) == 0 {
		return nil, nil
	}
	previous, err := rowcipher.DecodeChangeBinding(change.Encrypted.Binding)
	if err != nil || r.listLackedLinks(previous, change.Position) == nil || rowcipher.IsChangeErased(r.keyring, change, previous) {
		return nil, err
	}
	for _, field := range previous.Fields {
		v := archivedValue{change: change, reference: getReference(change.Row, field)}
		v.Fields, v.Subjects, v.Owners = []int{field}, previous.Subjects, slices.Clone(previous.Owners)
		if err := r.addOwners(&v); err != nil {
			return nil, err
		}
		binding := v.ChangeBinding
		if index := slices.IndexFunc(bindings, func(other rowcipher.ChangeBinding) bool { return slices.Equal(other.Owners, binding.Owners) }); index >= 0 {
			bindings[index].Fields = append(bindings[index].Fields, field)
		} else {
			bindings = append(bindings, binding)
		}
	}
	if len(bindings) == 1 && slices.Equal(bindings[0].Owners, previous.Owners) {
		return nil, nil
	}
	return bindings, nil
}

func getReference(stored row.Row, number int) txn.Reference {
	var field row.Field
	for range number + 1 {
		stored = stored.DecodeNext(&field)
	}
	return field.Reference
}

// rewriteIncrement may be repeated.
func (r *rebinding) rewriteIncrement(increment archive.Increment) error {
	changes, version, err := r.history.chain.ReadHighestVersion(increment)
	if err != nil {
		return err
	}
	var rewritten []archive.Row
	isChanged := false
	for _, change := range changes {
		bindings, err := r.listBindings(&change)
		if err != nil {
			return err
		} else if bindings == nil {
			rewritten = append(rewritten, change)
			continue
		}
		if _, err := rowcipher.DecryptChange(r.keyring, &change); err != nil {
			return err
		}
		isChanged = true
		for _, binding := range bindings {
			part := archive.Row{Key: change.Key, Row: change.Row, Position: change.Position}
			for _, field := range binding.Fields {
				data, _ := change.Values.Find(getReference(change.Row, field))
				part.Values = part.Values.Append(getReference(change.Row, field), data)
			}
			rowcipher.EncryptChange(r.keyring, &part, binding)
			rewritten = append(rewritten, part)
		}
	}
	if !isChanged {
		return nil
	}
	return r.history.chain.ReplaceChanges(increment, version, rewritten)
}
