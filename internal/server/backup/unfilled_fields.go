package backup

import (
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/server/backup/archive"
	"github.com/domicile-db/domicile/internal/sql/catalog"
)

// unfilledFieldFinder collects the fields for catalog.AppendUnfilledFields.
type unfilledFieldFinder struct {
	// tables holds the tables that can have an owner link.
	tables     map[txn.RelationID]*catalog.Table
	isUnfilled map[catalog.TableField]bool
}

func newUnfilledFieldFinder(c *catalog.Catalog) unfilledFieldFinder {
	f := unfilledFieldFinder{map[txn.RelationID]*catalog.Table{}, map[catalog.TableField]bool{}}
	for _, t := range c.ListTables() {
		if len(t.GetKeyColumns()) == 1 {
			f.tables[t.ID] = t
		}
	}
	return f
}

func (f unfilledFieldFinder) observeRow(found archive.Row) {
	t := f.tables[found.Key.GetRelation()]
	for number, rest := 0, found.Row; t != nil && number < t.FieldCount; number++ {
		var field row.Field
		if rest = rest.DecodeNext(&field); field.Tag == row.TagNull {
			f.isUnfilled[catalog.TableField{OriginalID: t.GetIdentity().OriginalID, Number: number}] = true
		}
	}
}

func (a *Agent) recordUnfilledFields(request *Request) (txn.Position, error) {
	return a.updateRegistration(request.Name, func(stored row.Row) row.Row {
		if decodeRegistration(stored).id != request.ID {
			return stored
		}
		return catalog.AppendUnfilledFields(stored, request.UnfilledFields)
	})
}
