package plan

import (
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/table"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// A scan reads one range for each combination of its IN lists. If there are many, it prunes each list after the first to
// the values that are stored under the current prefix, so its work is bounded by the rows instead of the combinations.

// maxUnprunedCombinationCount is part of the program format, since pruning changes the keys that a replay reads.
const maxUnprunedCombinationCount = 4096

// The rows that pruning reads count toward the limits of a write, although no list may name them. So a scan stops pruning
// once it has read pruningBytesPerCombination for each combination, which is about what their keys take.
const (
	pruningBytesPerCombination = 16
	maxCombinationCount        = 1 << 30
)

// listPruner reads the key columns of a scan.
type listPruner struct {
	reader      *table.Reader
	keyColumns  []int
	columnCount int
}

// newListPruner returns nil if the lists of path are never pruned.
func (b *compiler) newListPruner(path *accessPath) *listPruner {
	if b.scope.IsBeforeVersion3 || len(path.prefix) < 2 || !path.hasList() || path.index != nil && (path.index.IsPersonal || path.index.HasExpressions()) {
		return nil
	}
	scanned := path.item.table
	keyColumns := scanned.GetKeyColumns(path.index)
	return &listPruner{scanned.NewReader(path.index, keyColumns), keyColumns, len(scanned.Definition.Columns)}
}

// findFirstPrunedIndex returns the index of the first of lists that the scan prunes, or len(lists), and the bytes that pruning may read.
func (s *tableScan) findFirstPrunedIndex(lists [][]value.Value) (index, maxBytes int) {
	firstIndex, combinationCount := len(lists), 1
	for i, list := range lists {
		if len(list) > 1 && (i > 0 || !s.hasHome) {
			firstIndex, combinationCount = min(firstIndex, i+1), min(combinationCount*len(list), maxCombinationCount)
		}
	}
	if s.pruner == nil || combinationCount <= maxUnprunedCombinationCount {
		return len(lists), 0
	}
	return firstIndex, combinationCount * pruningBytesPerCombination
}

// pruneList returns the elements of list that a row in keys has in the next key column. If there are more rows than
// elements, or if they exhaust remainingBytes, it returns list.
func (p *listPruner) pruneList(c *eval.Context, keys *table.Range, list []value.Value, isReverse bool, remainingBytes *int) ([]value.Value, error) {
	if err := c.ChargeStep(); err != nil {
		return nil, err
	}
	compare := value.Compare
	if isReverse {
		compare = func(x, y value.Value) int { return value.Compare(y, x) }
	}
	row, rowCount, pruned := make([]value.Value, p.columnCount), 0, []value.Value(nil)
	err := p.reader.Scan(c, keys, 0, row, func(stored table.Stored) (bool, error) {
		if index, isFound := slices.BinarySearchFunc(list, row[p.keyColumns[len(keys.Prefix)]], compare); isFound {
			pruned = append(pruned, list[index])
		}
		rowCount++
		*remainingBytes -= len(stored.Key) + len(stored.Row)
		return rowCount <= len(list) && *remainingBytes > 0, nil
	})
	if err != nil || rowCount > len(list) || *remainingBytes <= 0 {
		return list, err
	}
	return sortKeyValues(pruned, isReverse), nil
}
