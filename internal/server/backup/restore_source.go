package backup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"

	"github.com/domicile-db/domicile/internal/base/background"
	"github.com/domicile-db/domicile/internal/base/clusterversion"
	"github.com/domicile-db/domicile/internal/base/holder"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/server/backup/repository"
	"github.com/domicile-db/domicile/internal/server/backup/rowcipher"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/erasure/legacy"
)

// restoreSource is a complete backup of any format version, as a restore sees it.
type restoreSource struct {
	*restorePoint
	segments []archive.Segment
	// merge is nil unless the backup is continuous.
	merge *changeMerge
	// loadValues sets the Values of rows, which are those of one segment, to those that a restore may return. isErased says for
	// each whether an erasure has left none. It is safe for concurrent use.
	loadValues func(rows []archive.Row) (isErased []bool, _ error)
	// tentativeErasures is Response.TentativeErasures.
	tentativeErasures []string
}

// loadCatalog returns the catalog and the position of b.
func loadCatalog(b *archive.Backup) (*catalog.Catalog, txn.Seal, error) {
	rows, seal, err := b.ReadCatalog(catalog.RelationID)
	if err != nil {
		return nil, seal, err
	}
	c, err := catalog.Load(newCatalogStore(rows))
	return c, seal, err
}

// openRestoreSource applies every erasure that is acknowledged at the call. A tentative erasure may have been visible in its
// cluster, so it counts as committed unless request.IgnoresTentativeErasures is set. The caller must close the result's merge.
func (a *Agent) openRestoreSource(ctx context.Context, b *archive.Backup, request *Request) (_ *restoreSource, err error) {
	manifest, err := b.ReadManifest()
	if err != nil {
		return nil, err
	}
	s := &restoreSource{segments: manifest.Segments}
	if b.IsContinuous {
		if s.merge, err = a.openChangeMerge(); err != nil {
			return nil, err
		}
	}
	switch s.restorePoint, err = a.loadRestorePoint(ctx, b, request, s.merge); {
	case err != nil:
	case s.catalog.ClusterVersion > clusterversion.GetActive():
		err = fmt.Errorf("the backup has cluster version %d, and this cluster has %d: run 'domicile upgrade finalize' first", s.catalog.ClusterVersion, clusterversion.GetActive())
	case manifest.IsPlaintext:
		err = s.applyOwnLedger(manifest, request.IgnoresTentativeErasures)
	default:
		err = s.applyRepository(ctx, a.openRepository(b.Lineage), request.IgnoresTentativeErasures)
	}
	if err != nil {
		s.merge.close()
		return nil, err
	}
	return s, nil
}

func (s *restoreSource) applyRepository(ctx context.Context, r *repository.Repository, ignoresTentative bool) error {
	tentative, err := awaitTentativeErasures(ctx, r, s.backup.ID)
	if err != nil {
		return err
	}
	if s.merge != nil {
		if s.merge.keyring, err = r.LoadChangeKeyring(r.FindBackup(s.backup.ID)); err != nil {
			return err
		}
	}
	isOmitted := map[holder.Target]bool{}
	for _, e := range tentative {
		for _, target := range e.Selected {
			isOmitted[target] = !ignoresTentative
		}
		if len(e.Selected) > 0 || s.merge != nil && len(e.Ranges) > 0 {
			s.addTentativeErasure(e.TableName, e.KeyText)
		}
		if s.merge != nil && !ignoresTentative {
			s.merge.keyring.ApplyErasures([]repository.Erasure{e.Erasure})
		}
	}
	keyring := r.NewKeyring(r.FindBackup(s.backup.ID))
	isRestored := func(binding rowcipher.Binding) bool {
		return !slices.ContainsFunc(binding.Targets, func(target holder.Target) bool { return isOmitted[target] })
	}
	s.loadValues = func(rows []archive.Row) ([]bool, error) {
		cipher, isErased := rowcipher.New(keyring, s.backup.ID), make([]bool, len(rows))
		cipher.PrefetchSecrets(rows)
		for i := range rows {
			var err error
			if isErased[i], err = cipher.DecryptParts(&rows[i], isRestored); err != nil {
				return nil, err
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

// rowVisitor gets a row with its Values. isErased means that an erasure explains those that it lacks.
type rowVisitor func(found *archive.Row, isErased bool) error

// visitRows calls visit with each row to restore whose home satisfies isSelected. It may be called once.
func (s *restoreSource) visitRows(ctx context.Context, isSelected func(txn.Home) bool, visit rowVisitor) error {
	if s.merge == nil {
		return s.visitSegments(ctx, isSelected, visit)
	} else if err := s.merge.commitEntries(); err != nil {
		return err
	}
	if err := s.visitSegments(ctx, isSelected, func(found *archive.Row, isErased bool) error {
		if !s.isUnchanged(found) {
			return nil
		}
		return s.merge.mergeRow(found, isErased, visit)
	}); err != nil {
		return err
	}
	isRestored := func(key txn.Key) bool {
		return isSelected(key.GetHome()) && sql.IsBackedUp(s.catalog, key.GetRelation())
	}
	if err := s.merge.visitRemainingRows(isRestored, func(found *archive.Row, isErased bool) error {
		return cmp.Or(context.Cause(ctx), visit(found, isErased))
	}); err != nil {
		return err
	}
	return s.visitChangedRows(isSelected, func(found *archive.Row) error { return visit(found, false) })
}

// visitSegments is visitRows for the backup's own position. It keeps their order.
func (s *restoreSource) visitSegments(ctx context.Context, isSelected func(txn.Home) bool, visit rowVisitor) error {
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
				loaded.err = background.Call(func() (err error) {
					if loaded.rows, err = s.backup.ReadSegment(segment); err == nil {
						loaded.isErased, err = s.loadValues(loaded.rows)
					}
					return err
				})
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
