package gateway

import (
	"cmp"
	"slices"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
)

// A version lacks the value of a reference after an erasure, which always writes a newer version. If the newest version
// lacks it too, this replica has lost the value.

// completeValues adds to found the lost values that another zone has, and puts its other missing references in
// src.missingValues.
func (src *source) completeValues(found *shard.KeyVersion) error {
	for _, reference := range found.Personal.ListMissing(found.Row) {
		data, err := src.recoverValue(found, reference)
		isLost := sqlerr.HasCode(err, sqlerr.DataCorrupted) && src.era.catalog.GetTable(found.Key.GetRelation()) != nil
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
	s, g := src.session, src.session.gateway
	if src.preview != nil {
		return nil, eval.NewErasedError()
	}
	barrier, err := (&source{session: s, snapshot: cmp.Or(src.snapshot, &snapshot{})}).getErasureBarrier()
	if err != nil {
		return nil, err
	}
	request := shard.ReadRequest{Span: txn.Span{Start: found.Key}, Barrier: barrier, Mode: shard.ReadGuessing, WithPersonal: true, Limit: 1}
	owner, haveAllAnswered := g.getOwner(found.Key), true
	for _, replica := range slices.Concat([]txn.NodeID{owner}, g.Topology.ListBucketReplicas(owner)) {
		page, err := s.sendRead(replica, &request)
		for err == nil && page.Status == shard.ReadBehind {
			if err = s.checkDeadline(); err == nil {
				page, err = s.sendRead(replica, &request)
			}
		}
		switch {
		case err != nil:
			return nil, err
		case page.Status != shard.ReadServed:
			haveAllAnswered = false
		case len(page.Rows) == 0 || !page.Rows[0].Row.RefersTo(reference):
			return nil, eval.NewErasedError()
		case page.Provenance.HasPendingWrite && page.Provenance.Interval.High == nil:
			return nil, eval.NewErasedError() // the pending write may be an erasure that another zone has acknowledged
		default:
			if data, _ := page.Rows[0].Personal.Find(reference); len(data) > 0 {
				return data, nil
			}
		}
	}
	homeName := g.Topology.GetHomeName(g.region)
	if !haveAllAnswered {
		return nil, sqlerr.New(sqlerr.HomeUnavailable, "a personal value is missing on the reachable nodes of home %q", homeName)
	}
	return nil, table.NewLostValueError(src.era.catalog, homeName, table.Stored{Key: found.Key, Row: found.Row}, reference)
}
