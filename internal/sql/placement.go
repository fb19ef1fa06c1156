package sql

import (
	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// placementRelation has one row in each region: a version, and the bytes that package membership has
// stored with it. No other row depends on it.
const placementRelation txn.RelationID = 40

var placementRoutine = defineInternalRoutine("swap_placement", value.Bytea, homedEffects, swapPlacement, "home", "expected_version", "data")

// BuildPlacementKey returns the key of the placement row of region.
func BuildPlacementKey(region txn.Home) txn.Key {
	return txn.NewKey(region, placementRelation).AppendInt(0)
}

// DecodePlacement returns 0 and nil for an absent row.
func DecodePlacement(stored row.Row) (version int64, data []byte) {
	if stored == nil {
		return 0, nil
	}
	var field row.Field
	decodeIntegers(stored, &version).DecodeNext(&field)
	return version, field.Bytes
}

// NewPlacementSwap returns the query that stores data with the next version if the row has
// expectedVersion. Its result is the row's data afterwards.
func NewPlacementSwap(region txn.Home, expectedVersion uint32, data []byte) InternalCall {
	call := newIntegerCall("SELECT domicile.swap_placement($1, $2, $3)", int64(region), int64(expectedVersion))
	call.Arguments = append(call.Arguments, value.NewBytea(data))
	return call
}

func swapPlacement(c *eval.Context, arguments []value.Value) (value.Value, error) {
	key := BuildPlacementKey(txn.Home(arguments[0].GetInt()))
	stored, err := c.Store.Get(key, kv.ForWrite)
	version, data := DecodePlacement(stored)
	if err != nil || version != arguments[1].GetInt() {
		return value.NewBytea(data), err
	}
	return arguments[2], putSystemRow(c, key, row.Row(nil).AppendInt(version+1).AppendString(string(arguments[2].GetBytes())))
}
