package backup

import (
	"cmp"
	"context"
	"math"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// absentEra stands for the era of an event that follows the end of a chain.
const absentEra = txn.Era(math.MaxUint32)

type columnID struct {
	table catalog.TableIdentity
	field int
}

// generationStart says that a table has become source in era, with the rows that it had.
type generationStart struct {
	source catalog.HolderSource
	era    txn.Era
}

// chainCatalog is the catalog at the end of a chain, with the eras that matter to the owners of its changes.
type chainCatalog struct {
	*catalog.Catalog
	// declaredEras holds the era of each table's last declaration in the chain.
	declaredEras map[catalog.TableIdentity]txn.Era
	// recordingEras holds the era since which each table records holders. That is 0 if it did before the chain.
	recordingEras map[catalog.TableIdentity]txn.Era
	// generationStarts is keyed by the relation that the table had then.
	generationStarts map[txn.RelationID]generationStart
	// columnEras holds the era that has added each column. That is 0 if it precedes the chain.
	columnEras map[columnID]txn.Era
	// damage is the error of the file at which the chain has ended early, or nil.
	damage error
}

// loadChainCatalog reads the changes of chain, which is of the region's home in b, through last.
func loadChainCatalog(ctx context.Context, b *archive.Backup, chain archive.Chain, last archive.Increment) (*chainCatalog, error) {
	rows, _, err := b.ReadCatalog(catalog.RelationID)
	c := &chainCatalog{
		declaredEras: map[catalog.TableIdentity]txn.Era{}, recordingEras: map[catalog.TableIdentity]txn.Era{}, columnEras: map[columnID]txn.Era{},
		generationStarts: map[txn.RelationID]generationStart{},
	}
	// store has the changes of era, which c lacks.
	store, era := newCatalogStore(rows), txn.Era(0)
	if err != nil {
		return nil, err
	}
	err = visitChain(chain, last.Through.GetCompleteSeal(), func(changes []archive.Row) (err error) {
		for i := 0; i < len(changes) && err == nil; i++ {
			if change := &changes[i]; isGlobal(change.Key.GetHome()) && change.Key.GetRelation() == catalog.RelationID {
				if change.Position.Era != era {
					err, era = c.enterEra(store, era), change.Position.Era
				}
				_ = store.Put(change.Key, append(row.Row(nil), change.Row...)) // it only stores the row
			}
		}
		return cmp.Or(err, context.Cause(ctx))
	})
	if archive.IsDamage(err) {
		c.damage = err
	} else if err != nil {
		return nil, err
	}
	return c, c.enterEra(store, era)
}

func (c *chainCatalog) enterEra(store *workspace.Buffer, era txn.Era) error {
	next, err := catalog.Load(store)
	if err != nil {
		return err
	}
	for _, t := range next.ListTables() {
		identity := t.GetIdentity()
		if c.Catalog != nil && next.FindDeclarationTime(identity) != c.FindDeclarationTime(identity) {
			c.declaredEras[identity] = era
		}
		for _, column := range t.Columns {
			if _, exists := c.columnEras[columnID{identity, column.Field}]; !exists {
				c.columnEras[columnID{identity, column.Field}] = era
			}
		}
		if _, exists := c.recordingEras[identity]; !next.RecordsHolders(t) {
			delete(c.recordingEras, identity)
		} else if !exists {
			if c.recordingEras[identity] = era; era != 0 && t.HolderGeneration != 0 {
				c.generationStarts[t.ID] = generationStart{next.GetHolderSource(t), era}
			}
		}
	}
	c.Catalog = next
	return nil
}
