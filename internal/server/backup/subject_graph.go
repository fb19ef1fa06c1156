package backup

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

// subjectGraph says whom the rows of a backup before format version 4 belong to. Its addedLinks are those of erasures.
type subjectGraph struct {
	linkGraph
	backupID string
	seal     txn.Seal
}

// markOwnerless returns the subject key that erases the rows of prefix only if the backup names no owner of them.
func markOwnerless(prefix txn.Key) txn.Key { return slices.Clip(prefix).AppendNull() }

// translateErasure returns the subject keys that entry, an erasure of home, erases, and the links that g lacks for it.
// hasRow searches the backup, and is the only source of errors.
func (g *subjectGraph) translateErasure(entry archive.Erasure, home txn.Home, hasRow func(txn.Key) (bool, error)) (keys []txn.Key, links []catalog.Link, err error) {
	buildKey := func(p legacy.Partition) txn.Key { return append(txn.NewKey(home, g.getRelation(p.Table)), p.Value...) }
	reach := legacy.DecodeErasure(entry.Row).DecodeReach()
	if entry.IsFromSuccessor && entry.WriterRestoredAt == g.seal.Time {
		// The writer had lost the backup's registration, and may have assigned fields before it recorded that divergence.
		reach.DistrustFieldNumbers()
	}
	allRoots := reach.ListRoots(g.catalog)
	holderRoots, isApplied, err := reach.SelectHolderRoots(g.backupID, g.catalog, g.seal.Time, allRoots, hasRow)
	if !isApplied {
		return nil, nil, err
	}
	for _, root := range holderRoots {
		keys = append(keys, buildKey(root))
	}
	var roots []txn.RelationID
	for _, root := range allRoots {
		roots = append(roots, g.getRelation(root.Table))
	}
	addOwnedRow := func(owned legacy.Partition, trusted []catalog.Link) {
		key := buildKey(owned)
		if hasOwnerPath(trusted, key.GetRelation(), roots, false) {
			// The row may have had another owner, whose values it then holds.
			key = markOwnerless(key)
		}
		keys = append(keys, key)
	}
	followed, unchanged, resumed := reach.ListLinks(g.catalog, g.seal.Time, entry.IsFromSuccessor)
	trusted := g.selectOwnLinks(append(resumed, unchanged...))
	for _, owned := range reach.ListOwnedRows(g.backupID, g.catalog) {
		addOwnedRow(owned, trusted)
	}
	for _, moved := range reach.MovedRows {
		if g.catalog.FindDeclarationTime(moved.Table) <= moved.DeclaredAt {
			addOwnedRow(moved.Partition, g.selectOwnLinks(unchanged))
		}
	}
	return keys, slices.DeleteFunc(g.convertLinks(followed), func(link catalog.Link) bool { return slices.Contains(g.listLinks(link.Child), link) }), nil
}

// selectOwnLinks returns the backup's links on the fields of links. Their parents may have been replaced since.
func (g *subjectGraph) selectOwnLinks(links []catalog.DroppedLink) (selected []catalog.Link) {
	for _, link := range g.convertLinks(links) {
		for _, own := range g.ownLinks[link.Child] {
			if own.OwnerField == link.OwnerField {
				selected = append(selected, own)
			}
		}
	}
	return selected
}

func (g *subjectGraph) convertLinks(links []catalog.DroppedLink) (converted []catalog.Link) {
	for _, link := range links {
		converted = append(converted, catalog.Link{Child: g.getRelation(link.Child), Parent: g.getRelation(link.Parent), OwnerField: link.OwnerField})
	}
	return converted
}

// hasOwnerPath reports whether links lead from child to one of roots, with an owner link on the way or before it.
func hasOwnerPath(links []catalog.Link, child txn.RelationID, roots []txn.RelationID, hasOwnerLink bool) bool {
	return hasOwnerLink && slices.Contains(roots, child) ||
		slices.ContainsFunc(links, func(link catalog.Link) bool {
			return link.Child == child && hasOwnerPath(links, link.Parent, roots, hasOwnerLink || link.OwnerField >= 0)
		})
}

// listSubjectKeys returns the subject keys whose erasure reaches the row at key.
func (g *subjectGraph) listSubjectKeys(key txn.Key, getRow func(txn.Key) (row.Row, error)) ([]txn.Key, error) {
	keys, err := g.followLinks(key, getRow)
	isOwnerless := slices.ContainsFunc(keys, func(prefix txn.Key) bool {
		return slices.ContainsFunc(g.ownLinks[prefix.GetRelation()], func(link catalog.Link) bool {
			return !slices.ContainsFunc(keys, func(parent txn.Key) bool { return parent.GetRelation() == link.Parent })
		})
	})
	if isOwnerless {
		for _, prefix := range keys {
			keys = append(keys, markOwnerless(prefix))
		}
	}
	return keys, err
}
