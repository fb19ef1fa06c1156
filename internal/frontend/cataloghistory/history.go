// Package cataloghistory gives the consumers of the change log the catalog of each era that they read.
package cataloghistory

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

// History yields the catalogs from one era on. The node may have dropped those eras, so it starts from a current
// catalog and undoes the recorded changes.
type History struct {
	reader *changelog.Reader
	// store has the last of versions, and changes is the later ones up to through.
	store   *workspace.Buffer
	changes []changelog.Change
	through changelog.Cursor
	// versions starts with the one in use.
	versions []catalogVersion
}

// Open starts at era, which is not above globalEra, that of global.
func Open(ctx context.Context, client *changelog.Client, global workspace.Source, globalEra, era txn.Era) (*History, error) {
	h := &History{store: workspace.NewBuffer(global), through: changelog.NewSealCursor(changelog.GetEraEnd(era))}
	h.reader = client.OpenReader(changelog.Request{
		Home: txn.Global, After: h.through, Buckets: placement.GetAllBuckets(), Relations: []txn.RelationID{catalog.RelationID},
	})
	if err := h.readThrough(ctx, globalEra); err != nil {
		return nil, err
	}
	for _, change := range slices.Backward(h.changes) {
		if err := h.store.Put(change.Key, change.Previous); err != nil {
			return nil, err
		}
	}
	return h, h.appendVersion(txn.Seal{Era: era})
}

func (h *History) readThrough(ctx context.Context, era txn.Era) error {
	for h.through.GetCompleteSeal().Less(changelog.GetEraEnd(era)) {
		page, err := h.reader.Next(ctx)
		if err != nil {
			return err
		}
		h.changes, h.through = append(h.changes, page.Changes...), page.Through
	}
	return nil
}

func (h *History) appendVersion(start txn.Seal) error {
	loaded, err := catalog.Load(h.store)
	h.versions = append(h.versions, catalogVersion{start, loaded})
	return err
}

// loadNextVersion waits for the next era that changes the catalog.
func (h *History) loadNextVersion(ctx context.Context) error {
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

// GetCatalog returns the version in use.
func (h *History) GetCatalog() *catalog.Catalog { return h.versions[0].catalog }

// GetStart returns the start of the era that has introduced the version in use.
func (h *History) GetStart() txn.Seal { return h.versions[0].start }

// TryAdvance moves to the next version, unless that starts after era.
func (h *History) TryAdvance(ctx context.Context, era txn.Era) (hasAdvanced bool, err error) {
	if err = h.readThrough(ctx, era); err == nil && len(h.versions) == 1 && len(h.changes) > 0 {
		err = h.loadNextVersion(ctx)
	}
	if hasAdvanced = err == nil && len(h.versions) > 1 && h.versions[1].start.Era <= era; hasAdvanced {
		h.versions = slices.Delete(h.versions, 0, 1)
	}
	return hasAdvanced, err
}

// LoadStageOutcome returns the catalog after the staged change of the version in use, if that writes rows before its definitions
// take effect, and otherwise the version in use. It waits for that outcome.
func (h *History) LoadStageOutcome(ctx context.Context) (*catalog.Catalog, error) {
	current := h.versions[0].catalog
	if !current.HasWritingStage() {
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
