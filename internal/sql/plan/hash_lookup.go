package plan

import (
	"errors"
	"slices"

	"github.com/domicile-db/domicile/internal/sql/eval"
)

const (
	// unhashedRunCount is the number of runs on one partition before it gets a hash table.
	unhashedRunCount = 4
	// A hash table first holds minHashedRowCount rows, and grows by hashGrowthFactor.
	minHashedRowCount = 64
	hashGrowthFactor  = 4
	// maxLookupMemoryBytes is the memory use of a statement above which no hash table grows.
	maxLookupMemoryBytes = eval.MaxMemoryBytes / 4
)

// hashLookup finds the rows of a FROM item that equal values of an outer row, where no index does. It is the
// inner side of a hash semi join for a correlated EXISTS, of an anti join for NOT EXISTS, and serves any other
// correlated subquery alike. It produces the rows of a filter over source, in the same order.
type hashLookup struct {
	// source produces the same rows in all runs in which partitionKeys have the same values.
	source        *operator
	partitionKeys []eval.Expr
	registers     []int
	// innerKeys read a row of source, and outerKeys do not. conditions includes their equalities.
	innerKeys, outerKeys []eval.Expr
	conditions           filter
	cacheIndex           int
}

// lookupTable holds the first rows of one partition. It grows only when a run has not found enough among them,
// so an EXISTS that always matches early does not read the whole partition.
type lookupTable struct {
	hashTable
	runCount int
	// isFrozen means that the table cannot grow, for lack of memory or because a later row has an error.
	isFrozen bool
}

// isRepeatable reports whether e depends only on its columns within one statement, and has no personal value.
func (e *expr) isRepeatable() bool {
	return !e.isVolatile && !e.contains(func(node *expr) bool { return node.op == opRoutine || node.op == opSubquery || node.isPersonal() })
}

// readsOutside reports whether e reads a column that is not in r.
func (e *expr) readsOutside(r *relation) bool {
	return e.contains(func(node *expr) bool { return node.op == opColumn && node.column.relation != r })
}

// listOuterRelations returns the relation of each column of e that is not in r.
func (e *expr) listOuterRelations(r *relation) (outer []*relation) {
	for read := range e.iterateColumns() {
		if read.relation != r {
			outer = append(outer, read.relation)
		}
	}
	return outer
}

// listPartitionKeys returns the operands of path that may differ between its runs. It returns false if their
// values do not determine the rows.
func (path *accessPath) listPartitionKeys() (keys []*expr, isDetermined bool) {
	if path.candidates != nil {
		return path.candidates[0].listOuterColumns()
	}
	for _, k := range path.listConstraints() {
		switch {
		case k.subquery != nil:
		case !k.conjunct.isRepeatable():
			return nil, false
		case k.conjunct.readsOutside(path.item.relation):
			keys = append(keys, k.operands...)
		}
	}
	return keys, true
}

// listOuterColumns is listPartitionKeys for a candidate without guards.
func (c *candidate) listOuterColumns() (keys []*expr, isDetermined bool) {
	for _, b := range c.branches {
		inputs := slices.Clone(b.homeTests)
		for _, k := range b.listConstraints() {
			if k.subquery == nil {
				inputs = append(inputs, k.conjunct)
			}
		}
		for _, input := range inputs {
			if !input.isRepeatable() {
				return nil, false
			}
			for read := range input.iterateColumns() {
				if read.relation != b.item.relation && (b.source == nil || read.relation != b.source.query.outputs) &&
					!slices.ContainsFunc(keys, func(key *expr) bool { return key.column == read }) {
					if keys = append(keys, read.newRead()); !hasIdenticalEquals(read.Type.Kind) {
						return nil, false
					}
				}
			}
		}
	}
	return keys, true
}

// listHashKeys returns the sides of the equalities between path's item and outer rows that its keys do not apply.
func (path *accessPath) listHashKeys() (equalities, innerKeys, outerKeys []*expr) {
	r := path.item.relation
	for _, conjunct := range path.listResidualConjuncts() {
		isKeyed := path.candidates != nil && path.candidates[0].keyedConjuncts[conjunct]
		if outerKey, innerKey, isKey := splitJoinKey(conjunct, conjunct.listOuterRelations(r), []*relation{r}); isKey && conjunct.isRepeatable() && !isKeyed {
			equalities, innerKeys, outerKeys = append(equalities, conjunct), append(innerKeys, innerKey), append(outerKeys, outerKey)
		}
	}
	return equalities, innerKeys, outerKeys
}

// canHash reports whether a hashLookup applies to path, which has at most one candidate.
func (path *accessPath) canHash() bool {
	equalities, _, _ := path.listHashKeys()
	_, isDetermined := path.listPartitionKeys()
	return len(equalities) > 0 && isDetermined && path.item.isRepeatable && !path.isUnique && (path.candidates == nil || !path.candidates[0].isUnique())
}

// buildTableAccess produces the rows of path. A hashLookup needs the same rows in each run, so it takes the best candidate without
// guards. The path keeps all its candidates only for the runs in which one of them can look up what would be hashed.
func (b *compiler) buildTableAccess(path *accessPath) *operator {
	build := func(path *accessPath) *operator {
		return b.buildHashLookup(path, func(conjuncts []*expr) *operator {
			path.conjuncts = conjuncts
			return b.generateScan(path).buildOperator()
		})
	}
	if len(path.candidates) <= 1 {
		return build(path)
	}
	hashed := new(*path)
	hashed.candidates = []*candidate{path.findUnguarded()}
	if !hashed.canHash() {
		return b.generateScan(path).buildOperator()
	}
	equalities, _, _ := hashed.listHashKeys()
	var guards []filter
	for _, other := range path.candidates {
		if slices.ContainsFunc(equalities, func(equality *expr) bool { return other.keyedConjuncts[equality] }) {
			if guards = append(guards, b.generateAll(other.guards)); len(other.guards) == 0 {
				return b.generateScan(path).buildOperator()
			}
		}
	}
	if guards == nil {
		return build(hashed)
	}
	indexed, fallback := b.generateScan(path).buildOperator(), build(hashed)
	return newOperator("Choice by Arguments", func(c *eval.Context, next consumer) error {
		for _, guard := range guards {
			if isEligible, err := guard.isSatisfied(c); err != nil {
				return err
			} else if isEligible {
				return indexed.run(c, next)
			}
		}
		return fallback.run(c, next)
	}, indexed, fallback)
}

// buildHashLookup produces the rows of path, through a hashLookup if that applies. buildSource returns the
// rows of path that satisfy only the given conjuncts.
func (b *compiler) buildHashLookup(path *accessPath, buildSource func(conjuncts []*expr) *operator) *operator {
	if !path.canHash() || b.scope.IsVersion1 {
		return buildSource(path.conjuncts)
	}
	_, innerKeys, outerKeys := path.listHashKeys()
	partitionKeys, _ := path.listPartitionKeys()
	// A condition that may fail stays behind the conditions that guard it.
	local, conditions := partition(path.listResidualConjuncts(), func(conjunct *expr) bool {
		return conjunct.isRepeatable() && !conjunct.readsOutside(path.item.relation) && conjunct.isSimpleTest()
	})
	h := &hashLookup{
		source: buildSource(local), partitionKeys: b.generateAll(partitionKeys), registers: listUsedRegisters(listRelations(path.item)...),
		innerKeys: b.generateAll(innerKeys), outerKeys: b.generateAll(outerKeys), conditions: b.generateFilter(conditions),
		cacheIndex: b.newCacheIndex(),
	}
	return newOperator("Hash Lookup", h.run, h.source)
}

// isSimpleTest reports whether e only compares operands that cannot fail, or tests them for NULL.
func (e *expr) isSimpleTest() bool {
	return !e.contains(func(node *expr) bool {
		isComparison := node.op == opFunction && commutedComparisons[node.name] != "" || node.isCall("<>") || node.isCall(inListName)
		return node.mayFail() && !isComparison && (node.op < opAnd || node.op > opIsNull)
	})
}

// findPartition returns the table of the current partition, or nil if there is no memory for a new one.
func (h *hashLookup) findPartition(c *eval.Context) (*lookupTable, error) {
	cached := getCache(c, h.cacheIndex)
	key, _, err := cached.keys.encodeKey(c, h.partitionKeys)
	if _, exists := cached.keys.indexes[string(key)]; err != nil || !exists && c.MemoryBytes > maxLookupMemoryBytes {
		return nil, err
	}
	index, isNew, err := cached.keys.add(c, key)
	if isNew {
		cached.partitions = append(cached.partitions, &lookupTable{hashTable: hashTable{rows: rowBuffer{registers: h.registers}}})
		err = cached.keys.reserve(c, 3*entryOverheadBytes)
	}
	return cached.partitions[index], err
}

func (h *hashLookup) newRowFilter(next consumer) consumer {
	return func(c *eval.Context) error {
		if isAccepted, err := h.conditions.accepts(c); !isAccepted {
			return err
		}
		return next(c)
	}
}

func (h *hashLookup) run(c *eval.Context, next consumer) error {
	filterRow := h.newRowFilter(next)
	t, err := h.findPartition(c)
	if err != nil {
		return err
	} else if t != nil {
		if t.runCount++; t.runCount <= unhashedRunCount {
			t = nil
		}
	}
	// searchedCount is the number of leading rows of source whose matches have been produced.
	searchedCount := 0
	for t != nil {
		candidates, err := t.findRows(c, h.outerKeys)
		if eval.FindRecoverableError(err) != nil {
			break // conditions returns the error if a row reaches that equality
		}
		for i := 0; err == nil && i < len(candidates); i++ {
			if index := int(candidates[i]); index >= searchedCount {
				t.rows.restoreRow(c, index)
				err = produceRow(c, filterRow)
			}
		}
		if err != nil || t.isFilled {
			return err
		}
		searchedCount = t.rows.rowCount
		if t.isFrozen {
			break
		}
		if err := h.growTable(c, t, max(t.rows.rowCount*hashGrowthFactor, minHashedRowCount)); err != nil {
			return err
		}
	}
	return h.runSource(c, searchedCount, filterRow)
}

// runSource passes the rows of source after the first skippedCount to next.
func (h *hashLookup) runSource(c *eval.Context, skippedCount int, next consumer) error {
	return h.source.run(c, func(c *eval.Context) error {
		if skippedCount > 0 {
			skippedCount--
			return nil
		}
		return next(c)
	})
}

// growTable adds rows of source to t until that has rowLimit of them.
func (h *hashLookup) growTable(c *eval.Context, t *lookupTable, rowLimit int) error {
	err := h.runSource(c, t.rows.rowCount, func(c *eval.Context) error {
		t.isFrozen = c.MemoryBytes > maxLookupMemoryBytes
		if t.isFrozen || t.rows.rowCount == rowLimit {
			return errEnoughRows
		}
		return t.addRow(c, h.innerKeys)
	})
	switch {
	case err == nil:
		t.isFilled = true
	case eval.FindRecoverableError(err) != nil:
		t.isFrozen = true
	case !errors.Is(err, errEnoughRows):
		return err
	}
	return nil
}
