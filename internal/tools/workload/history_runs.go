package workload

import (
	"fmt"
	"maps"
	"slices"
)

func (h *History) describeDriver() string {
	if h.DriverRegion == "" {
		return fmt.Sprintf("driver %d", h.DriverIndex)
	}
	return fmt.Sprintf("driver %d of region %s", h.DriverIndex, h.DriverRegion)
}

// groupByRun returns the runs in the order of time, each with its histories in the order of OpenedAt. It fails if a run lacks a driver.
func groupByRun(histories []*History) ([][]*History, error) {
	compareOpenings := func(a, b *History) int { return a.OpenedAt.Compare(b.OpenedAt) }
	runsByStart := map[int64][]*History{}
	for _, history := range slices.SortedFunc(slices.Values(histories), compareOpenings) {
		start := history.StartAt.UnixMicro()
		runsByStart[start] = append(runsByStart[start], history)
	}
	runs := slices.SortedFunc(maps.Values(runsByStart), func(a, b []*History) int { return compareOpenings(a[0], b[0]) })
	for _, run := range runs {
		indexesByRegion := map[string][]int{}
		for _, history := range run {
			indexes := indexesByRegion[history.DriverRegion]
			if history.DriverIndex < 0 || history.DriverIndex >= history.DriverCount || slices.Contains(indexes, history.DriverIndex) {
				return nil, fmt.Errorf("the history of %s is a duplicate or is out of range", history.describeDriver())
			}
			indexesByRegion[history.DriverRegion] = append(indexes, history.DriverIndex)
		}
		for _, history := range run {
			if count := len(indexesByRegion[history.DriverRegion]); count != history.DriverCount {
				return nil, fmt.Errorf("%s was one of %d drivers, but %d histories were given", history.describeDriver(), history.DriverCount, count)
			}
			if history.DriverRegion == "" && len(indexesByRegion) > 1 {
				return nil, fmt.Errorf("%s drove all regions, while other drivers of its run drove one", history.describeDriver())
			}
		}
	}
	return runs, nil
}
