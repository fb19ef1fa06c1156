package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/globallog"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

// restoreSource is a complete backup of any format version, as a restore sees it.
type restoreSource struct {
	catalog  *catalog.Catalog
	segments []archive.Segment
	// loadValues sets the Values of a row of segments to those that a restore may return. isErased means that an erasure has left none.
	loadValues func(*archive.Row) (isErased bool, _ error)
	// tentativeErasures is Response.TentativeErasures.
	tentativeErasures []string
}

// loadCatalog returns the catalog and the position of b.
func loadCatalog(b *archive.Backup) (*catalog.Catalog, txn.Seal, error) {
	rows, seal, err := b.ReadCatalog(catalog.RelationID)
	store := workspace.NewBuffer(globallog.NewEmptySnapshot())
	for _, found := range rows {
		err = errors.Join(err, store.Put(found.Key, found.Row))
	}
	if err != nil {
		return nil, seal, err
	}
	c, err := catalog.Load(store)
	return c, seal, err
}

// openRestoreSource applies every erasure that is acknowledged at the call. A tentative erasure may have been visible in its
// cluster, so it counts as committed unless ignoresTentative is set.
func (a *Agent) openRestoreSource(ctx context.Context, b *archive.Backup, ignoresTentative bool) (*restoreSource, error) {
	manifest, err := b.ReadManifest()
	if err != nil {
		return nil, err
	}
	s := &restoreSource{segments: manifest.Segments}
	if s.catalog, _, err = loadCatalog(b); err != nil {
		return nil, err
	} else if manifest.IsPlaintext {
		return s, s.applyOwnLedger(b, manifest, ignoresTentative)
	}
	return s, s.applyRepository(ctx, b, a.openRepository(b.Lineage), ignoresTentative)
}

func (s *restoreSource) applyRepository(ctx context.Context, b *archive.Backup, r *repository.Repository, ignoresTentative bool) error {
	tentative, err := awaitTentativeErasures(ctx, r, b.ID)
	if err != nil {
		return err
	}
	isOmitted := map[holder.Target]bool{}
	for _, e := range tentative {
		for _, target := range e.Selected {
			isOmitted[target] = !ignoresTentative
			s.addTentativeErasure(b, e.TableName, e.KeyText)
		}
	}
	cipher := rowcipher.New(r.NewKeyring(r.FindBackup(b.ID)), b.ID)
	s.loadValues = func(found *archive.Row) (bool, error) {
		binding, isReadable, err := cipher.DecryptRow(found)
		if slices.ContainsFunc(binding.Targets, func(target holder.Target) bool { return isOmitted[target] }) {
			found.Values, isReadable = nil, false
		}
		return !isReadable, err
	}
	return nil
}

func (s *restoreSource) applyOwnLedger(b *archive.Backup, manifest archive.Manifest, ignoresTentative bool) error {
	subjects := newErasedSubjects(b, s.catalog, manifest)
	entries, err := subjects.readLedger()
	if err != nil {
		return err
	}
	s.loadValues = subjects.dropErasedValues
	return subjects.applyErasures(slices.DeleteFunc(entries, func(entry archive.Erasure) bool {
		if entry.Kind != archive.Tentative {
			return false
		}
		erasure := legacy.DecodeErasure(entry.Row)
		s.addTentativeErasure(b, erasure.SubjectTable, erasure.SubjectID)
		return ignoresTentative
	}))
}

func (s *restoreSource) addTentativeErasure(b *archive.Backup, tableName, keyText string) {
	if description := fmt.Sprintf("table %q, home %q, key %s", tableName, b.Region, keyText); !slices.Contains(s.tentativeErasures, description) {
		s.tentativeErasures = append(s.tentativeErasures, description)
	}
}
