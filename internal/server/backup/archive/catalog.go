package archive

import (
	"errors"
	"io/fs"
	"slices"

	"github.com/domicile-db/domicile/internal/base/txn"
)

// NewCatalog starts the copy of the catalog's rows that precedes the segments, so that those can be purged at once.
func (b *Backup) NewCatalog(seal txn.Seal) *SegmentBuilder {
	return b.newSegmentBuilder(catalogFileName, seal)
}

// ReadCatalog returns the rows of relation, which holds the catalog, and the position of b. A backup of format
// version 1 has them only in its segments, and gets ErrIncomplete without a manifest.
func (b *Backup) ReadCatalog(relation txn.RelationID) (rows []Row, seal txn.Seal, err error) {
	seal, err = b.readSeal(catalogFileName)
	if err == nil {
		err = b.useFile(catalogFileName, func(r *fileReader) error {
			return b.visitBlocks(r, catalogFileName, func(_ int64, next *block) error {
				rows = append(rows, next.rows...)
				return nil
			})
		})
	}
	if !errors.Is(err, fs.ErrNotExist) {
		return rows, seal, err
	}
	manifest, err := b.ReadManifest()
	for _, segment := range manifest.Segments {
		if segment.Home != txn.Global {
			continue
		}
		global, err := b.ReadSegment(segment)
		if err != nil {
			return nil, seal, err
		}
		rows = append(rows, slices.DeleteFunc(global, func(found Row) bool { return found.Key.GetRelation() != relation })...)
	}
	return rows, manifest.Seal, err
}

// ReadCatalogSeal returns the position of b. It fails until b has its catalog file, which only a registered backup gets.
func (b *Backup) ReadCatalogSeal() (txn.Seal, error) { return b.readSeal(catalogFileName) }
