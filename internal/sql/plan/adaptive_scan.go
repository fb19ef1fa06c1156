package plan

import (
	"errors"
	"math/bits"
	"slices"

	"github.com/cespare/xxhash/v2"

	"github.com/domicile-db/domicile/internal/base/kv"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// There are no statistics. If several candidates apply, the gateway counts the entries of each up to a limit that grows
// geometrically, and takes the first that ends within it (journal/key-spans-and-index-choice.md).
const (
	firstProbeRowCount, maxProbeRowCount, probeGrowthFactor = 32, 8192, 4
	// sampleRowCount is the rows of each candidate whose share of matches decides, if none ends within maxProbeRowCount.
	sampleRowCount = 256
	// lookupCost is the cost of a row that is found through an index, in rows of a scan of the primary key.
	lookupCost = 4
)

// adaptiveScan reads a table through one of several spanScans, which it chooses for each run.
type adaptiveScan struct {
	table        *table.Table
	relation     *relation
	homeRegister int
	scans        []*spanScan
	// usesIndex is parallel to scans.
	usesIndex []bool
	// probeFilter has the conjuncts that a probe may evaluate.
	probeFilter filter
	// cacheIndex holds the last choice. It is -1 if the first eligible scan is always taken.
	cacheIndex int
	demand     rowDemand
}

// generateAdaptiveScan generates the candidates of path.
func generateAdaptiveScan(b *compiler, path *accessPath) *adaptiveScan {
	item := path.item
	a := &adaptiveScan{table: item.table, relation: item.relation, homeRegister: -1, cacheIndex: -1}
	if home := item.table.Definition.GetHomeColumn(); home >= 0 {
		a.homeRegister = item.relation.base + home
	}
	for _, planned := range path.candidates {
		s := generateSpanScan(b, item, planned)
		for i, earlier := range path.candidates[:len(a.scans)] {
			if earlier.dominates(planned, path.order) {
				s.dominatorIndexes = append(s.dominatorIndexes, i)
			}
		}
		a.scans, a.usesIndex = append(a.scans, s), append(a.usesIndex, planned.branches[0].index != nil)
	}
	if path.order != nil {
		a.demand = path.order.allocateDemand(b)
	}
	// A scan in chunks needs the same order in each run.
	if len(a.scans) > 1 && !b.scansInChunks && !slices.ContainsFunc(path.candidates, (*candidate).hasObservableOperands) {
		repeatable, _ := partition(path.conjuncts, (*expr).isRepeatable)
		a.probeFilter, a.cacheIndex = b.generateFilter(repeatable), b.newCacheIndex()
	}
	return a
}

// hasObservableOperands reports whether computing the spans of c may have an effect, even if c is then not taken.
func (c *candidate) hasObservableOperands() bool {
	return slices.ContainsFunc(c.branches, branch.hasObservableOperands)
}

func (b branch) hasObservableOperands() bool {
	return b.source != nil && b.source.query.mustEvaluate || slices.ContainsFunc(b.listConstraints(), func(k *constraint) bool { return k.conjunct.mustEvaluate() })
}

// isSatisfied is accepts for guards, of which one that fails is not true.
func (f filter) isSatisfied(c *eval.Context) (bool, error) {
	isAccepted, err := f.accepts(c)
	if eval.FindRecoverableError(err) != nil {
		return false, nil
	}
	return isAccepted, err
}

// listEligible returns the indexes of the scans whose guards are true, and that no other such scan dominates.
func (a *adaptiveScan) listEligible(c *eval.Context) (indexes []int, err error) {
	for i, s := range a.scans {
		if slices.ContainsFunc(s.dominatorIndexes, func(dominator int) bool { return slices.Contains(indexes, dominator) }) {
			continue
		}
		if isEligible, err := s.guards.isSatisfied(c); err != nil {
			return nil, err
		} else if isEligible {
			indexes = append(indexes, i)
		}
	}
	return indexes, nil
}

// chooseSpans returns the spans of this run, which the caller releases. Of the runs of a correlated scan, only those whose
// number is a power of two probe.
func (a *adaptiveScan) chooseSpans(c *eval.Context) (chosen *spanList, err error) {
	eligible, err := a.listEligible(c)
	if err != nil {
		return nil, err
	}
	var cached *cache
	if a.cacheIndex >= 0 && len(eligible) > 1 {
		cached = getCache(c, a.cacheIndex)
		if cached.runCount++; bits.OnesCount(uint(cached.runCount)) > 1 && slices.Contains(eligible, int(cached.value.GetInt())) {
			eligible = []int{int(cached.value.GetInt())}
		}
	} else {
		eligible = eligible[:1]
	}
	lists := make([]spanList, len(eligible))
	defer func() {
		for i := range lists {
			if &lists[i] != chosen {
				lists[i].release(c)
			}
		}
	}()
	for i, index := range eligible {
		lists[i].scan = a.scans[index]
		if err := lists[i].computeSpans(c, a.table, a.homeRegister); err != nil {
			return nil, err
		}
	}
	if len(lists) == 1 {
		return &lists[0], nil
	}
	index, err := c.ChooseScan(hashSpans(lists), len(lists), func() (int, error) { return a.probeLists(c, lists, eligible) })
	if err != nil {
		return nil, err
	}
	cached.value = value.NewInt(int64(eligible[index]))
	return &lists[index], nil
}

func hashSpans(lists []spanList) uint64 {
	digest := xxhash.New()
	for i := range lists {
		for _, spans := range lists[i].spans {
			for j := range spans {
				_, _ = digest.Write(spans[j].Keys.Start)
				_, _ = digest.Write(spans[j].Keys.End)
			}
		}
	}
	return digest.Sum64()
}

// probeLists returns the index of the cheapest of lists, whose scans have scanIndexes.
func (a *adaptiveScan) probeLists(c *eval.Context, lists []spanList, scanIndexes []int) (best int, err error) {
	// A probe cannot repeat the computations of a personal index.
	if index := slices.IndexFunc(lists, func(l spanList) bool { return l.scan.isUnique || l.scan.hasPersonalIndex() }); index >= 0 {
		return index, nil
	}
	for rowLimit := firstProbeRowCount; rowLimit <= maxProbeRowCount; rowLimit *= probeGrowthFactor {
		for i := range lists {
			sortedness := lists[i].getSortedness()
			stopsEarly := a.demand.isLimited && (sortedness != unsorted || !a.demand.isOrdered)
			if _, isComplete, err := a.probeList(c, &lists[i], rowLimit, stopsEarly); isComplete || err != nil {
				return i, err
			}
		}
	}
	bestMatchCount := 0
	for i := range lists {
		matchCount, _, err := a.probeList(c, &lists[i], sampleRowCount, true)
		if err != nil {
			return 0, err
		}
		if !a.usesIndex[scanIndexes[i]] {
			matchCount *= lookupCost
		}
		if matchCount > bestMatchCount {
			best, bestMatchCount = i, matchCount
		}
	}
	return best, nil
}

// probeList reads at most rowLimit rows of l, and reports whether a scan would end within them. Without filtersRows it only
// counts keys.
func (a *adaptiveScan) probeList(c *eval.Context, l *spanList, rowLimit int, filtersRows bool) (matchCount int, isComplete bool, err error) {
	neededCount, rowCount, spanMatchCount := a.demand.getNeededCount(c), 0, int64(0)
	isComplete = true
	err = l.scanSpans(c, kv.Untracked, !filtersRows, a.relation.getValues(c), func(_ table.Stored, isFirst bool) error {
		if rowCount++; rowCount > rowLimit {
			isComplete = false
			return errEnoughRows
		} else if !filtersRows {
			return nil
		}
		isMatch, err := a.probeFilter.isSatisfied(c)
		if isFirst {
			spanMatchCount = 0
		}
		if !isMatch {
			return err
		}
		matchCount, spanMatchCount = matchCount+1, spanMatchCount+1
		switch sortedness := l.getSortedness(); {
		case sortedness == sortedInEachSpan && spanMatchCount >= neededCount:
			return errSpanComplete
		case (sortedness == fullySorted || !a.demand.isOrdered) && int64(matchCount) >= neededCount:
			return errEnoughRows
		}
		return nil
	})
	if errors.Is(err, errEnoughRows) {
		err = nil
	}
	return matchCount, isComplete, err
}

// scanSpans is scanRows for a path with candidates. Its residual filter has all conjuncts.
func (s *tableScan) scanSpans(c *eval.Context, next consumer) error {
	store, demand := s.selectStore(c), &s.adaptive.demand
	defer func() { c.Store = store }()
	l, err := s.adaptive.chooseSpans(c)
	if err != nil {
		return err
	}
	defer l.release(c)
	var visitedKeys keyTable
	defer visitedKeys.release(c)
	if len(s.adaptive.scans) > 1 && l.getSortedness() == fullySorted {
		demand.markSorted(c)
	}
	var spanStartCount int64
	return l.scanSpans(c, s.flags, false, s.relation.getValues(c), func(stored table.Stored, isFirst bool) (err error) {
		if isFirst {
			spanStartCount = demand.getReceivedCount(c)
		}
		if l.scan.mayRepeatRows {
			if _, isNew, err := visitedKeys.add(c, stored.Key); !isNew || err != nil {
				return err
			}
		}
		err = s.emitRow(c, store, stored, next)
		if err == nil && l.getSortedness() == sortedInEachSpan && demand.getReceivedCount(c)-spanStartCount >= demand.getNeededCount(c) {
			return errSpanComplete
		}
		return err
	})
}
