package resolver

import (
	"slices"

	"github.com/domicile-db/domicile/internal/base/row"
	"github.com/domicile-db/domicile/internal/base/txn"
)

const (
	maxGenerationCount = 16
	// A generation ends after generationBatchCount batches, or once it has half of maxGenerationKeyCount keys.
	generationBatchCount, maxGenerationKeyCount = 8, 4096
	maxSummedFieldCount                         = 4
)

// addSums bounds the total effect of any subset of some adds to one key.
type addSums struct {
	fields     [maxSummedFieldCount]txn.AddBound
	fieldCount int
}

// tryInclude fails, and leaves s invalid, if a sum overflows or there are too many fields.
func (s *addSums) tryInclude(bounds []txn.AddBound) bool {
	for _, bound := range bounds {
		index := findField(s.fields[:s.fieldCount], bound.Field)
		if index < 0 {
			if s.fieldCount == maxSummedFieldCount {
				return false
			}
			index = s.fieldCount
			s.fieldCount++
		}
		low, lowFits := row.AddChecked(s.fields[index].Min, bound.Min)
		high, highFits := row.AddChecked(s.fields[index].Max, bound.Max)
		if !lowFits || !highFits {
			return false
		}
		s.fields[index] = txn.AddBound{Field: bound.Field, Min: low, Max: high}
	}
	return true
}

func findField(bounds []txn.AddBound, field int) int {
	return slices.IndexFunc(bounds, func(bound txn.AddBound) bool { return bound.Field == field })
}

// addGeneration holds, by the hash of the key, the adds from batch first up to the next generation.
type addGeneration struct {
	first batchNumber
	sums  map[uint64]addSums
}

// addHistory is the recent bounded adds, oldest first.
type addHistory struct{ generations []addGeneration }

func (h *addHistory) startBatch(batch batchNumber) {
	if count := len(h.generations); count > 0 {
		if newest := &h.generations[count-1]; batch-newest.first < generationBatchCount && len(newest.sums) < maxGenerationKeyCount/2 {
			return
		}
	}
	if len(h.generations) < maxGenerationCount {
		h.generations = append(h.generations, addGeneration{first: batch, sums: map[uint64]addSums{}})
		return
	}
	sums := h.generations[0].sums
	clear(sums)
	h.generations = append(slices.Delete(h.generations, 0, 1), addGeneration{first: batch, sums: sums})
}

// tryRecord takes an add of the current batch. If it fails, the add must count as an assignment.
func (h *addHistory) tryRecord(hash uint64, bounds []txn.AddBound) bool {
	newest := h.generations[len(h.generations)-1].sums
	sums, exists := newest[hash]
	if !exists && len(newest) >= maxGenerationKeyCount || !sums.tryInclude(bounds) {
		return false
	}
	newest[hash] = sums
	return true
}

// isWithinSlack reports whether the adds after batch seen are known to stay within slack. A field that slack omits has none.
func (h *addHistory) isWithinSlack(hash uint64, seen batchNumber, slack []txn.AddBound) bool {
	var total addSums
	for _, generation := range slices.Backward(h.generations) {
		sums := generation.sums[hash]
		if !total.tryInclude(sums.fields[:sums.fieldCount]) {
			return false
		}
		if generation.first <= seen+1 {
			return !slices.ContainsFunc(total.fields[:total.fieldCount], func(sum txn.AddBound) bool {
				index := findField(slack, sum.Field)
				return index < 0 || sum.Min < slack[index].Min || sum.Max > slack[index].Max
			})
		}
	}
	return false
}
