package changefeed

import (
	"context"
	"slices"

	"github.com/domicile-db/domicile/internal/base/placement"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/exec/changelog"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// catalogVersion is the catalog from the era of start on.
type catalogVersion struct {
	start   txn.Seal
	catalog *catalog.Catalog
}

// catalogHistory yields the catalogs from a slot's era on. The node may have dropped those eras, so it starts from a current
// catalog and undoes the recorded changes.
type catalogHistory struct {
	reader *changelog.Reader
	// store has the last of versions, and changes is the later ones up to through.
	store   *workspace.Buffer
	changes []changelog.Change
	through changelog.Cursor
	// versions starts with the one in use.
	versions []catalogVersion
}

// openCatalogHistory starts at era, which is not above that of listing.
func (s *Service) openCatalogHistory(ctx context.Context, listing *slotListing, era txn.Era) (*catalogHistory, error) {
	h := &catalogHistory{store: workspace.NewBuffer(listing.global), through: changelog.NewSealCursor(changelog.GetEraEnd(era))}
	h.reader = s.Changes.OpenReader(changelog.Request{
		Home: txn.Global, After: h.through, Buckets: placement.GetAllBuckets(), Relations: []txn.RelationID{catalog.RelationID},
	})
	if err := h.readThrough(ctx, listing.seal.Era); err != nil {
		return nil, err
	}
	for _, change := range slices.Backward(h.changes) {
		if err := h.store.Put(change.Key, change.Previous); err != nil {
			return nil, err
		}
	}
	return h, h.appendVersion(txn.Seal{Era: era})
}

func (h *catalogHistory) readThrough(ctx context.Context, era txn.Era) error {
	for h.through.GetCompleteSeal().Less(changelog.GetEraEnd(era)) {
		page, err := h.reader.Next(ctx)
		if err != nil {
			return err
		}
		h.changes, h.through = append(h.changes, page.Changes...), page.Through
	}
	return nil
}

func (h *catalogHistory) appendVersion(start txn.Seal) error {
	loaded, err := catalog.Load(h.store)
	h.versions = append(h.versions, catalogVersion{start, loaded})
	return err
}

// loadNextVersion waits for the next era that changes the catalog.
func (h *catalogHistory) loadNextVersion(ctx context.Context) error {
	for len(h.changes) == 0 {
		if err := h.readThrough(ctx, h.through.Position.Era+1); err != nil {
			return err
		}
	}
	start := h.changes[0].Position.GetSeal()
	if err := h.readThrough(ctx, start.Era); err != nil {
		return err
	}
	for ; len(h.changes) > 0 && h.changes[0].Position.Era == start.Era; h.changes = h.changes[1:] {
		if err := h.store.Put(h.changes[0].Key, h.changes[0].Row); err != nil {
			return err
		}
	}
	return h.appendVersion(start)
}

// tryAdvance moves to the next version, unless that starts after era.
func (h *catalogHistory) tryAdvance(ctx context.Context, era txn.Era) (hasAdvanced bool, err error) {
	if err = h.readThrough(ctx, era); err == nil && len(h.versions) == 1 && len(h.changes) > 0 {
		err = h.loadNextVersion(ctx)
	}
	if hasAdvanced = err == nil && len(h.versions) > 1 && h.versions[1].start.Era <= era; hasAdvanced {
		h.versions = slices.Delete(h.versions, 0, 1)
	}
	return hasAdvanced, err
}

// loadDefinitions returns the catalog that describes the rows which are written under the version in use. A staged change
// that locks tables writes their rows before its definitions take effect, so this waits for its outcome.
func (h *catalogHistory) loadDefinitions(ctx context.Context) (*catalog.Catalog, error) {
	current := h.versions[0].catalog
	if current.Stage == nil || !current.Stage.HasHomedRecord && !slices.ContainsFunc(current.ListTables(), func(t *catalog.Table) bool { return t.IsLocked }) {
		return current, nil
	}
	for index := 1; ; index++ {
		if index == len(h.versions) {
			if err := h.loadNextVersion(ctx); err != nil {
				return nil, err
			}
		}
		if later := h.versions[index].catalog; later.Stage == nil || later.Stage.ID != current.Stage.ID {
			return later, nil
		}
	}
}
