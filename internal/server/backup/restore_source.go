package backup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/clusterversion"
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
	backup   *archive.Backup
	catalog  *catalog.Catalog
	segments []archive.Segment
	// loadValues sets the Values of rows, which are those of one segment, to those that a restore may return. isErased says for
	// each whether an erasure has left none. It is safe for concurrent use.
	loadValues func(rows []archive.Row) (isErased []bool, _ error)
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
	s := &restoreSource{backup: b, segments: manifest.Segments}
	if s.catalog, _, err = loadCatalog(b); err != nil {
		return nil, err
	} else if version := clusterversion.GetActive(); s.catalog.ClusterVersion > version {
		return nil, fmt.Errorf("the backup has cluster version %d, and this cluster has %d: run 'domicile upgrade finalize' first", s.catalog.ClusterVersion, version)
	} else if manifest.IsPlaintext {
		return s, s.applyOwnLedger(manifest, ignoresTentative)
	}
	return s, s.applyRepository(ctx, a.openRepository(b.Lineage), ignoresTentative)
}

func (s *restoreSource) applyRepository(ctx context.Context, r *repository.Repository, ignoresTentative bool) error {
	tentative, err := awaitTentativeErasures(ctx, r, s.backup.ID)
	if err != nil {
		return err
	}
	isOmitted := map[holder.Target]bool{}
	for _, e := range tentative {
		for _, target := range e.Selected {
			isOmitted[target] = !ignoresTentative
			s.addTentativeErasure(e.TableName, e.KeyText)
		}
	}
	keyring := r.NewKeyring(r.FindBackup(s.backup.ID))
	s.loadValues = func(rows []archive.Row) ([]bool, error) {
		cipher, isErased := rowcipher.New(keyring, s.backup.ID), make([]bool, len(rows))
		cipher.PrefetchSecrets(rows)
		for i := range rows {
			binding, isReadable, err := cipher.DecryptRow(&rows[i])
			if err != nil {
				return nil, err
			}
			if !isReadable || slices.ContainsFunc(binding.Targets, func(target holder.Target) bool { return isOmitted[target] }) {
				rows[i].Values, isErased[i] = nil, true
			}
		}
		return isErased, nil
	}
	return nil
}

func (s *restoreSource) applyOwnLedger(manifest archive.Manifest, ignoresTentative bool) error {
	subjects := newErasedSubjects(s.backup, s.catalog, manifest)
	entries, err := subjects.readLedger()
	if err != nil {
		return err
	}
	var mutex sync.Mutex
	s.loadValues = func(rows []archive.Row) (isErased []bool, err error) {
		mutex.Lock()
		defer mutex.Unlock()
		isErased = make([]bool, len(rows))
		for i := 0; i < len(rows) && err == nil; i++ {
			isErased[i], err = subjects.dropErasedValues(&rows[i])
		}
		return isErased, err
	}
	return subjects.applyErasures(slices.DeleteFunc(entries, func(entry archive.Erasure) bool {
		if entry.Kind != archive.Tentative {
			return false
		}
		erasure := legacy.DecodeErasure(entry.Row)
		s.addTentativeErasure(erasure.SubjectTable, erasure.SubjectID)
		return ignoresTentative
	}))
}

func (s *restoreSource) addTentativeErasure(tableName, keyText string) {
	if description := fmt.Sprintf("table %q, home %q, key %s", tableName, s.backup.Region, keyText); !slices.Contains(s.tentativeErasures, description) {
		s.tentativeErasures = append(s.tentativeErasures, description)
	}
}

// readAheadSegmentCount is the number of segments that a restore reads and decrypts while it uses the rows of another.
const readAheadSegmentCount = 3

// visitRows calls visit with each row whose home satisfies isSelected, in order, and with the results of loadValues.
func (s *restoreSource) visitRows(ctx context.Context, isSelected func(txn.Home) bool, visit func(found *archive.Row, isErased bool) error) error {
	type loadedSegment struct {
		rows     []archive.Row
		isErased []bool
		err      error
	}
	var loading []chan loadedSegment
	unread := slices.DeleteFunc(slices.Clone(s.segments), func(segment archive.Segment) bool { return !isSelected(segment.Home) })
	for len(unread)+len(loading) > 0 {
		for ; len(unread) > 0 && len(loading) <= readAheadSegmentCount; unread = unread[1:] {
			segment, result := unread[0], make(chan loadedSegment, 1)
			loading = append(loading, result)
			go func() {
				var loaded loadedSegment
				if loaded.rows, loaded.err = s.backup.ReadSegment(segment); loaded.err == nil {
					loaded.isErased, loaded.err = s.loadValues(loaded.rows)
				}
				result <- loaded
			}()
		}
		next := <-loading[0]
		for i := 0; i < len(next.rows) && next.err == nil; i++ {
			next.err = visit(&next.rows[i], next.isErased[i])
		}
		if err := errors.Join(next.err, context.Cause(ctx)); err != nil {
			return err
		}
		loading = loading[1:]
	}
	return nil
}
