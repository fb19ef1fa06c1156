package pgcatalog

import (
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// SizeFunction is the eval.GatewayCall whose arguments are relation IDs, and whose result estimates their bytes in the gateway's zone.
const SizeFunction = "pg_total_relation_size"

// sizePageBytes is the unit of sizes, as in PostgreSQL. A finer one would show the lengths of a small table's personal values.
const sizePageBytes = 8 << 10

// IsSizeFunction reports whether the function with name asks the gateway for sizes in clusterVersion. Otherwise they are NULL.
func IsSizeFunction(name string, clusterVersion int) bool {
	switch name {
	case "pg_table_size", "pg_relation_size", "pg_indexes_size", SizeFunction, "pg_database_size":
		return clusterVersion >= 6
	}
	return false
}

// appendRelationIDs appends the IDs of the selected relations of table.
func appendRelationIDs(ids []value.Value, table *catalog.Table, hasRows bool, hasIndex func(*catalog.Index) bool) []value.Value {
	if hasRows {
		ids = append(ids, value.NewInt(int64(table.ID)))
	}
	for _, index := range table.Indexes {
		if hasIndex(index) {
			ids = append(ids, value.NewInt(int64(index.ID)))
		}
	}
	return ids
}

// measureRelation returns the evaluator of a size of a relation. The rows of a table are its primary index, which so has size 0.
func measureRelation(hasRows, hasIndexes bool) evaluator {
	return func(c *call) (any, error) {
		var ids []value.Value
		switch relation := getObject[class](c.snapshot, uint32(c.arguments[0].GetInt())); {
		case relation == nil:
			return nil, nil
		case relation.table != nil:
			ids = appendRelationIDs(nil, relation.table, hasRows, func(*catalog.Index) bool { return hasIndexes })
		case hasRows && relation.owner != nil && relation.owner.table != nil:
			ids = appendRelationIDs(nil, relation.owner.table, false, func(index *catalog.Index) bool { return index.Name == relation.name })
		}
		return c.fetchSize(ids)
	}
}

func measureDatabase(c *call) (any, error) {
	var ids []value.Value
	for _, table := range c.context.Catalog.ListTables() {
		ids = appendRelationIDs(ids, table, true, func(*catalog.Index) bool { return true })
	}
	return c.fetchSize(ids)
}

func (c *call) fetchSize(ids []value.Value) (any, error) {
	if !IsSizeFunction(SizeFunction, int(c.context.ClusterVersion)) {
		return nil, nil
	} else if len(ids) == 0 {
		return int64(0), nil
	}
	size, err := c.context.CallGateway(eval.GatewayCall{Function: SizeFunction, Arguments: ids, ReduceResult: roundToPages})
	if err != nil {
		return nil, err
	}
	return roundToPages(size).GetInt(), nil
}

func roundToPages(size value.Value) value.Value {
	return value.NewInt((size.GetInt() + sizePageBytes - 1) / sizePageBytes * sizePageBytes)
}
