package erasureguard

import (
	"maps"
	"slices"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
	"github.com/domicile-db/domicile/internal/exec/shard"
	"github.com/domicile-db/domicile/internal/sql"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// Samples lets an interactive transaction notice that a subject was erased after its values were
// read. An erasure removes every version of every value of its subject, and a table's rows with one
// partition value have one subject, so one value from each such group of rows stands for them all.
type Samples struct {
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

// AddRow takes a row that was read with its values. isAfterBarrier is set if the read has waited for the current
// request's erasure barrier.
func (v *Samples) AddRow(found *shard.KeyVersion, isAfterBarrier bool) {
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

// IsEmpty reports whether no row with a personal value has been added.
func (v *Samples) IsEmpty() bool { return len(v.byPartitionValue) == 0 }

// StartRequest starts a new request, before which any value read so far may have been erased.
func (v *Samples) StartRequest() {
	v.areAllChecked = false
	v.requestNumber++
}

// RowReader reads the transaction's snapshot, and passes each row to Samples.AddRow.
type RowReader interface {
	Get(key txn.Key, flags kv.Flags) (row.Row, error)
}

// CheckErasures returns 40001 if the subject of one of origins was erased before the current request.
func (v *Samples) CheckErasures(origins []sql.PersonalOrigin, rows RowReader) error {
	for _, origin := range origins {
		if origin.Key == nil {
			return v.checkAllSamples(rows)
		}
		if err := v.checkSamples(v.byPartitionValue[string(origin.Key.PartitionValue())], rows); err != nil {
			return err
		}
	}
	return nil
}

func (v *Samples) checkAllSamples(rows RowReader) error {
	if v.areAllChecked {
		return nil
	}
	// The order of the reads must not depend on the map, or the simulation could not repeat a run.
	for _, partitionValue := range slices.Sorted(maps.Keys(v.byPartitionValue)) {
		if err := v.checkSamples(v.byPartitionValue[partitionValue], rows); err != nil {
			return err
		}
	}
	v.areAllChecked = true
	return nil
}

func (v *Samples) checkSamples(samples []valueSample, rows RowReader) error {
	for i := range samples {
		if samples[i].requestNumber == v.requestNumber {
			continue
		}
		// The read passes the row to AddRow, which renews the sample if its value is still there.
		if _, err := rows.Get(samples[i].key, kv.WithPersonal); err != nil {
			return err
		}
		if samples[i].requestNumber != v.requestNumber {
			return eval.NewErasedError()
		}
	}
	return nil
}
