package plan

import (
	"math"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
)

// derivedLookup finds the rows of a subquery in FROM by equalities with an outer row, which move to the indexes of its tables. It
// keeps the rows of a repeated key, so all its runs together cost at most twice as much as the whole subquery. The order of
// source may differ between runs, so unlike a hashLookup it uses only complete tables.
type derivedLookup struct {
	hashLookup
	// readsAllRows means that source reads all its input even if the consumer needs one row.
	readsAllRows bool
}

func (d *derivedLookup) run(c *eval.Context, next consumer) error {
	filterRow := d.newRowFilter(next)
	t, err := d.findPartition(c)
	if err != nil {
		return err
	} else if t == nil {
		return d.source.run(c, filterRow)
	}
	if t.runCount > 0 && !t.isFilled && !t.isFrozen {
		if err := d.growTable(c, t, math.MaxInt32); err != nil {
			return err
		}
	}
	if t.isFilled {
		// conditions returns the error of a key if a row reaches that equality.
		if indexes, err := t.findRows(c, d.outerKeys); eval.FindRecoverableError(err) == nil {
			for i := 0; err == nil && i < len(indexes); i++ {
				t.rows.restoreRow(c, int(indexes[i]))
				err = produceRow(c, filterRow)
			}
			return err
		}
	}
	// A run that its consumer has stopped may have been much cheaper than filling the table.
	if err = d.source.run(c, filterRow); err == nil || d.readsAllRows {
		t.runCount++
	}
	return err
}

// readsAllRows reports whether item groups or sorts the rows of a table below it.
func (item *fromItem) readsAllRows() bool {
	return slices.ContainsFunc(item.derivedInputs, func(input derivedInput) bool {
		q := input.query
		return q.isGrouped || len(q.windows)+len(q.order)+len(q.distinctTargets) > 0 || slices.ContainsFunc(q.from, (*fromItem).readsAllRows)
	}) || item.comparesRows
}

// splitLookupConditions returns those of conjuncts that are equalities between item and outer rows, and those that have one value for
// each row of item and need no guard.
func splitLookupConditions(item *fromItem, conjuncts []*expr) (equalities, local []*expr) {
	equalities, _, _ = (&accessPath{item: item, conjuncts: conjuncts}).listHashKeys()
	local, _ = partition(conjuncts, func(conjunct *expr) bool {
		return isMovable(conjunct) && !conjunct.readsOutside(item.relation) && !hasPersonalNode(conjunct) && !mayFailOnRowsOf(conjunct, item.relation)
	})
	return equalities, local
}

// canLookUpInputs reports whether the columns of other relations in conjuncts give keys to the tables below item.
func (p *joinPlanner) canLookUpInputs(item *fromItem, conjuncts []*expr) bool {
	if p.scope.ClusterVersion < 6 || len(item.derivedInputs) == 0 || !item.isRepeatable {
		return false
	}
	equalities, local := splitLookupConditions(item, conjuncts)
	return len(equalities) > 0 && p.scoreInputs(item, slices.Concat(local, equalities)) >= p.scoreInputs(item, local)+equalityScore-listPenalty
}

// buildDerivedLookup produces the rows of item, for which canLookUpInputs holds. buildSource returns those that satisfy the given conjuncts.
func (p *joinPlanner) buildDerivedLookup(item *fromItem, conjuncts []*expr, buildSource func(conjuncts []*expr) *operator) *operator {
	keys, local := splitLookupConditions(item, conjuncts)
	// An equality that no index uses would only make more runs read the same rows.
	score := p.scoreInputs(item, slices.Concat(local, keys))
	for i := len(keys) - 1; i >= 0; i-- {
		if others := slices.Concat(keys[:i], keys[i+1:]); p.scoreInputs(item, slices.Concat(local, others)) >= score {
			keys = others
		}
	}
	applied, conditions := partition(conjuncts, func(conjunct *expr) bool { return slices.Contains(keys, conjunct) || slices.Contains(local, conjunct) })
	_, _, partitionKeys := (&accessPath{item: item, conjuncts: keys}).listHashKeys()
	_, innerKeys, outerKeys := (&accessPath{item: item, conjuncts: conditions}).listHashKeys()
	d := &derivedLookup{readsAllRows: item.readsAllRows(), hashLookup: hashLookup{
		source: buildSource(applied), partitionKeys: p.generateAll(partitionKeys), registers: listUsedRegisters(item.relation),
		innerKeys: p.generateAll(innerKeys), outerKeys: p.generateAll(outerKeys), conditions: p.generateFilter(conditions), cacheIndex: p.newCacheIndex(),
	}}
	return newOperator("Memoize", d.run, d.source)
}
