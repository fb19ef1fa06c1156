package workload

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"math"
	"os"
	"slices"
	"strings"
)

// CopyResult is the outcome of checking one region's copy of the data. Its fields are exported for encoding only.
type CopyResult struct {
	// Regions lists all regions of the cluster, and RegionIndex selects the checked one.
	Regions      []string
	RegionIndex  int
	HistoryCount int
	Findings     findingsByInvariant
	// FareRules is the text of the rows of global.fare_rules.
	FareRules string
	// Summaries is indexed by home, then by table.
	Summaries []map[string]tableSummary
}

// newCopyResult gives the first region the findings of histories, so that a combination counts each once.
func newCopyResult(target *Target, regionIndex int, histories []*History) *CopyResult {
	r := &CopyResult{Regions: strings.Split(target.joinRegionNames(), ","), RegionIndex: regionIndex, HistoryCount: len(histories), Findings: newFindingsByInvariant()}
	if regionIndex == 0 {
		for _, history := range histories {
			r.Findings[InvariantAnswers].merge(history.WrongAnswers)
			r.Findings[InvariantErrors].merge(history.UnexpectedErrors)
		}
	}
	return r
}

// checkCopy checks the region's copy of all homes, and the personal values of its own. model may be nil.
func (r *CopyResult) checkCopy(ctx context.Context, target *Target, token string, data dataset, model *runModel) error {
	firstTripID := int64(math.MaxInt64)
	if model != nil {
		firstTripID = model.findFirstTripID()
	}
	states, err := readHomeStates(ctx, target, r.RegionIndex, token, data, firstTripID)
	if err != nil {
		return err
	}
	s := newSession(target, r.RegionIndex, 0, token)
	defer s.close()
	fareRules, err := readFareRules(ctx, s)
	if err != nil {
		return err
	}
	r.FareRules = fmt.Sprint(fareRules)
	for _, state := range states {
		r.Summaries = append(r.Summaries, state.summaries)
	}
	all := newFindingsByInvariant()
	checkState(data, states, all)
	if model != nil {
		model.checkMoney(states, all[InvariantMoney])
		model.checkSharedWrites(states, fareRules, all[InvariantWrites])
		err = model.checkPersonalValues(ctx, target, token, data[r.RegionIndex], all)
	}
	for name, regionFindings := range all {
		for index, example := range regionFindings.Examples {
			regionFindings.Examples[index] = fmt.Sprintf("in region %s: %s", r.Regions[r.RegionIndex], example)
		}
		r.Findings[name].merge(*regionFindings)
	}
	return err
}

// WriteFile saves r for CombineCopyResults.
func (r *CopyResult) WriteFile(path string) error {
	encoded, err := json.Marshal(r)
	if err != nil {
		return err
	}
	return os.WriteFile(path, encoded, 0o600)
}

// ReadCopyResult reads a file that CopyResult.WriteFile wrote.
func ReadCopyResult(path string) (*CopyResult, error) {
	encoded, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := &CopyResult{}
	if json.Unmarshal(encoded, r) != nil || len(r.Regions) == 0 || len(r.Summaries) != len(r.Regions) {
		return nil, fmt.Errorf("%s is not the result of one region's verify phase", path)
	}
	return r, nil
}

// CombineCopyResults compares the regions' copies. results must have one element for each region, all from the same histories.
func CombineCopyResults(results []*CopyResult) (*Verification, error) {
	if len(results) == 0 {
		return nil, errors.New("the comparison needs the result of each region's verify phase")
	}
	results = slices.SortedFunc(slices.Values(results), func(a, b *CopyResult) int { return a.RegionIndex - b.RegionIndex })
	first, all := results[0], newFindingsByInvariant()
	for index, result := range results {
		if len(results) != len(first.Regions) || result.RegionIndex != index || !slices.Equal(result.Regions, first.Regions) {
			return nil, fmt.Errorf("the comparison needs exactly one result for each of the regions %s", strings.Join(first.Regions, ", "))
		} else if result.HistoryCount != first.HistoryCount {
			return nil, fmt.Errorf("region %s was checked against %d histories, but region %s against %d", first.Regions[index], result.HistoryCount, first.Regions[0], first.HistoryCount)
		}
		for name, combined := range all {
			if regionFindings := result.Findings[name]; regionFindings != nil {
				combined.merge(*regionFindings)
			}
		}
	}
	checkReplicas(results, all[InvariantReplicas])
	verification := &Verification{}
	for _, name := range slices.Concat(stateInvariants, historyInvariants) {
		verification.Invariants = append(verification.Invariants, Invariant{Name: name, ViolationCount: all[name].Count,
			Examples: all[name].Examples, IsSkipped: first.HistoryCount == 0 && slices.Contains(historyInvariants, name)})
	}
	verification.InvariantsHold = len(verification.ListViolated()) == 0
	return verification, nil
}

// checkReplicas compares each region's copy of a home with the home's own copy. results is indexed by region.
func checkReplicas(results []*CopyResult, violations *findings) {
	names := results[0].Regions
	for index, result := range results {
		if result.FareRules != results[0].FareRules {
			violations.add("global.fare_rules is %s in region %s, but %s in region %s", result.FareRules, names[index], results[0].FareRules, names[0])
		}
		for home, homeName := range names {
			expected := results[home].Summaries[home]
			for _, table := range slices.Sorted(maps.Keys(expected)) {
				if actual := result.Summaries[home][table]; actual != expected[table] {
					violations.add("%s of home %s: region %s has %d rows with checksum %x, but the home has %d rows with checksum %x",
						table, homeName, names[index], actual.RowCount, actual.Checksum, expected[table].RowCount, expected[table].Checksum)
				}
			}
		}
	}
}
