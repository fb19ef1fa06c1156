package gateway

import (
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/frontend/valuesearch"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// completeValues adds to found the lost values that another zone has, and puts its other missing references in
// src.missingValues.
func (src *source) completeValues(found *shard.KeyVersion) error {
	for _, reference := range found.Personal.ListMissing(found.Row) {
		data, err := src.recoverValue(found, reference)
		isUnusable := sqlerr.HasCode(err, sqlerr.DataCorrupted) || sqlerr.HasCode(err, sqlerr.HomeUnavailable)
		isLost := isUnusable && src.era.catalog.GetTable(found.Key.GetRelation()) != nil
		if err == nil || isLost {
			// An empty value keeps the row's sample from looking erased.
			found.Personal = replaceValue(found.Personal, reference, data)
		}
		if err == nil {
			continue
		}
		if !isLost && !sqlerr.HasCode(err, sqlerr.SerializationFailure) {
			return err
		}
		// The statement may need only the row's other values.
		if src.missingValues == nil {
			src.missingValues = map[txn.Reference]error{}
		}
		src.missingValues[reference] = err
		if err := src.chargeMemory(entryOverheadBytes); err != nil {
			return err
		}
	}
	return nil
}

func replaceValue(values shard.PersonalValues, replaced txn.Reference, data []byte) shard.PersonalValues {
	result := shard.PersonalValues{}.Append(replaced, data)
	for reference, value := range values.All() {
		if reference != replaced {
			result = result.Append(reference, value)
		}
	}
	return result
}

// recoverValue returns the value of reference, which found lacks. It returns 40001 if that has been erased, and XX001 if
// every replica has lost it.
func (src *source) recoverValue(found *shard.KeyVersion, reference txn.Reference) ([]byte, error) {
	if src.preview != nil {
		return nil, eval.NewErasedError()
	}
	g, recoveries := src.session.gateway, []valuesearch.Recovery{{Key: found.Key, Reference: reference}}
	if err := src.newValueFinder().RecoverValues(recoveries); err != nil {
		return nil, err
	}
	return recoveries[0].Data, recoveries[0].CheckFound(src.era.catalog, g.Topology.GetHomeName(g.region), table.Stored{Key: found.Key, Row: found.Row})
}
