package gateway

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// valueSamples lets an interactive transaction notice that a subject was erased after its values were
// read. An erasure removes every version of every value of its subject, and a table's rows with one
// partition value have one subject, so one value from each such group of rows stands for them all.
type valueSamples struct {
	byPartitionValue map[string][]valueSample
	// requestNumber counts the client's requests. An erasure binds those that start after it.
	requestNumber int
	// areAllChecked is set if the current request has found the value of every sample.
	areAllChecked bool
}

type valueSample struct {
	key       txn.Key
	reference txn.Reference
	// requestNumber is that of the last request that found the value.
	requestNumber int
}

// addRow takes a row that was read with its values. isAfterBarrier is set if the read has waited for the current
// request's erasure barrier.
func (v *valueSamples) addRow(found *shard.KeyVersion, isAfterBarrier bool) {
	samples := v.byPartitionValue[string(found.Key.PartitionValue())]
	index := slices.IndexFunc(samples, func(s valueSample) bool { return s.key.GetRelation() == found.Key.GetRelation() })
	for reference := range found.Row.IterateReferences() {
		if index < 0 {
			if v.byPartitionValue == nil {
				v.byPartitionValue = map[string][]valueSample{}
			}
			index, samples = len(samples), append(samples, valueSample{slices.Clone(found.Key), reference, v.requestNumber - 1})
			v.byPartitionValue[string(found.Key.PartitionValue())] = samples
		}
		if _, isFound := found.Personal.Find(samples[index].reference); isFound && isAfterBarrier {
			samples[index].requestNumber = v.requestNumber
		}
		v.areAllChecked = v.areAllChecked && samples[index].requestNumber == v.requestNumber
		return
	}
}

// CheckValue implements workspace.ValueChecker.
func (src *source) CheckValue(reference txn.Reference, origin txn.Key) error {
	if err := src.missingValues[reference]; err != nil || src.samples == nil {
		return err
	}
	return src.checkErasures([]sql.PersonalOrigin{{Key: origin}})
}

// expireValues starts a new request, before which any value read so far may have been erased.
func (src *source) expireValues() {
	src.values, src.missingValues, src.snapshot.hasBarrier = shard.PersonalIndex{}, nil, false
	src.samples.areAllChecked = false
	src.samples.requestNumber++
}

// checkErasures returns 40001 if the subject of one of origins was erased before the current request.
func (src *source) checkErasures(origins []sql.PersonalOrigin) error {
	for _, origin := range origins {
		if origin.Key == nil {
			return src.checkAllSamples()
		}
		if err := src.checkSamples(src.samples.byPartitionValue[string(origin.Key.PartitionValue())]); err != nil {
			return err
		}
	}
	return nil
}

func (src *source) checkAllSamples() error {
	if src.samples.areAllChecked {
		return nil
	}
	// The order of the reads must not depend on the map, or the simulation could not repeat a run.
	for _, partitionValue := range slices.Sorted(maps.Keys(src.samples.byPartitionValue)) {
		if err := src.checkSamples(src.samples.byPartitionValue[partitionValue]); err != nil {
			return err
		}
	}
	src.samples.areAllChecked = true
	return nil
}

func (src *source) checkSamples(samples []valueSample) error {
	for i := range samples {
		if samples[i].requestNumber == src.samples.requestNumber {
			continue
		}
		// The read passes the row to addRow, which renews the sample if its value is still there.
		if _, err := src.Get(samples[i].key, kv.WithPersonal); err != nil {
			return err
		}
		if samples[i].requestNumber != src.samples.requestNumber {
			return eval.NewErasedError()
		}
	}
	return nil
}

// checkNotDropped returns 40001 if relation has been dropped or truncated, or has lost a personal column, by the given era.
// An erasure since then may not have reached its rows, so an older snapshot must not read their personal values.
func (src *source) checkNotDropped(relation txn.RelationID, number txn.Era) error {
	era, err := src.session.loadEra(number)
	if err != nil {
		return err
	}
	old, current := src.era.catalog.GetTable(relation), era.catalog.GetTable(relation)
	hasLostColumn := old != nil && current != nil && current.DroppedPersonalCount > old.DroppedPersonalCount
	if !hasLostColumn && !era.catalog.IsDropped(relation) {
		return nil
	}
	src.session.observe(txn.Position{Era: number})
	return sqlerr.New(sqlerr.SerializationFailure, "a table or column with personal values was dropped or truncated during the transaction")
}

// CheckErasures implements Session.
func (s *session) CheckErasures(origins []sql.PersonalOrigin) error {
	s.startCall()
	src := s.interactive.source
	src.expireValues()
	return src.checkErasures(origins)
}
