package backup

import (
	"github.com/domicile-db/domicile/internal/base/workspace"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/ddl"
)

// collateVersion3Checks returns writes, which hold a catalog from before version 4, after ddl.CollateVersion3Checks. The restored
// CHECK constraints then have the meaning under which their rows were validated.
func collateVersion3Checks(writes []workspace.Write) (collated []workspace.Write, err error) {
	store := newCatalogStore(nil)
	for _, write := range writes {
		_ = store.Put(write.Key, write.Row) // it only stores the row
	}
	c, err := catalog.Load(store)
	if err == nil {
		_, err = ddl.CollateVersion3Checks(c, store)
	}
	store.VisitWrites(func(write workspace.Write) { collated = append(collated, write) })
	return collated, err
}
