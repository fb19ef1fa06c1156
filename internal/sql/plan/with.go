package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/eval"
)

// maxCommonTableCount bounds the WITH queries of a statement, each of which can nest the previous one.
const maxCommonTableCount = 1000

// commonTable is one query of a WITH clause.
type commonTable struct {
	name           string
	columnNames    []string
	query          *query
	referenceCount int
	source         *operator
	// cacheIndex holds the rows if isCached.
	cacheIndex int
	isCached   bool
	// isMaterialized is set by AS MATERIALIZED.
	isMaterialized bool
	// recursion is set while a query of WITH RECURSIVE is being bound.
	recursion *recursion
}

// bindWith adds the queries of clause, which may be nil, to the current namespace.
func (b *compiler) bindWith(clause *pg_query.WithClause) []*commonTable {
	if b.commonTableCount += len(clause.GetCtes()); b.commonTableCount > maxCommonTableCount {
		abort(sqlerr.ProgramLimitExceeded, "statement has more than %d WITH queries", maxCommonTableCount)
	}
	for i, node := range clause.GetCtes() {
		definition := node.GetCommonTableExpr()
		if definition.Ctequery.GetSelectStmt() == nil {
			abortUnsupported("a data-modifying statement in WITH")
		}
		if definition.SearchClause != nil || definition.CycleClause != nil {
			abortUnsupported("SEARCH or CYCLE")
		}
		common := &commonTable{name: definition.Ctename, columnNames: listStrings(definition.Aliascolnames)}
		common.isMaterialized = definition.Ctematerialized == pg_query.CTEMaterialize_CTEMaterializeAlways
		if slices.ContainsFunc(b.names.commonTables, func(other *commonTable) bool { return other.name == common.name }) {
			abort(sqlerr.DuplicateAlias, `WITH query name "%s" specified more than once`, common.name)
		}
		earlier := b.names.commonTables
		if clause.Recursive {
			common.recursion, b.names.commonTables = &recursion{statement: definition.Ctequery.GetSelectStmt()}, append(earlier, common)
			b.names.laterCommonTables = clause.Ctes[i+1:]
		}
		if common.query = b.bindQuery(definition.Ctequery.GetSelectStmt()); len(common.columnNames) > common.query.columnCount {
			abort(sqlerr.InvalidColumnReference, `WITH query "%s" has %d columns available but %d columns specified`,
				common.name, common.query.columnCount, len(common.columnNames))
		}
		common.recursion, b.names.commonTables = nil, append(earlier, common)
	}
	return b.names.commonTables
}

func (b *compiler) findCommonTable(name *pg_query.RangeVar) *commonTable {
	for names := b.names; names != nil && name.Schemaname == ""; names = names.parent {
		for _, common := range names.commonTables {
			if common.name == name.Relname {
				return common
			}
		}
		if slices.ContainsFunc(names.laterCommonTables, func(later *pg_query.Node) bool { return later.GetCommonTableExpr().Ctename == name.Relname }) {
			abortUnsupported(`a reference to the later WITH query "%s"`, name.Relname)
		}
	}
	return nil
}

func (b *compiler) newCommonTableItem(common *commonTable) *fromItem {
	if common.recursion != nil {
		return b.newWorkingTableItem(common)
	}
	common.referenceCount++
	b.commonTableUseCount++
	if common.query.hasSideEffects && b.scope.ClusterVersion >= 5 {
		b.sideEffectCount++
	}
	b.hasCursors = b.hasCursors || b.isLazy(common)
	// A query that reads a correlated common table is correlated too.
	b.uses = append(b.uses, common.query.outer...)
	r, exprs := b.newDerivedRelation(common.query)
	common.nameColumns(r)
	b.recordCopies(common.query, r)
	isMerged := !common.isMaterialized && !common.query.mustEvaluate
	var derivedInputs []derivedInput
	if isMerged {
		b.deferFailures(common.query, r)
		derivedInputs = []derivedInput{{common.query, exprs}}
	}
	restrict := func(conjuncts []*expr) []*expr {
		if isMerged && common.referenceCount == 1 {
			common.query, conjuncts = b.specializeQuery(common.query, r, exprs, conjuncts)
		}
		return conjuncts
	}
	return &fromItem{relation: r, commonTable: common, inputs: []*query{common.query}, derivedInputs: derivedInputs, restrict: restrict, build: func() *operator {
		source := b.buildCommonTable(common)
		scan := newOperator("CTE Scan on "+common.name, func(c *eval.Context, next consumer) error { return source.run(c, next) })
		return buildProjection(scan, b.generateProjection(r, exprs))
	}}
}

func (common *commonTable) nameColumns(r *relation) {
	r.name = common.name
	for i, name := range common.columnNames[:min(len(common.columnNames), len(r.columns))] {
		r.columns[i].Name = name
	}
}

// isLazy reports whether the rows of common are computed only as far as they are read.
func (b *compiler) isLazy(common *commonTable) bool {
	return common.query.isVolatile && !b.scope.IsVersion1
}

// buildCommonTable streams a query that has one reader and no volatile call, and caches any other.
func (b *compiler) buildCommonTable(common *commonTable) *operator {
	if common.source == nil {
		common.source = b.buildQuery(common.query)
		if common.isCached = common.referenceCount > 1 || common.query.isVolatile; common.isCached {
			common.cacheIndex = b.newCacheIndex()
			build := buildCache
			if b.isLazy(common) {
				build = buildLazyCache
			}
			common.source = build(common.source, common.query.outputs.listRegisters(), common.cacheIndex)
		}
		b.subplans = append(b.subplans, newOperator("CTE "+common.name, nil, common.source))
	}
	return common.source
}

// buildCacheReset makes each run of input evaluate its correlated common tables anew. All their
// readers have been built.
func buildCacheReset(input *operator, commonTables []*commonTable) *operator {
	var cacheIndexes []int
	for _, common := range commonTables {
		if common.isCached && len(common.query.outer) > 0 {
			cacheIndexes = append(cacheIndexes, common.cacheIndex)
		}
	}
	if len(cacheIndexes) == 0 {
		return input
	}
	return newOperator("", func(c *eval.Context, next consumer) error {
		for _, cacheIndex := range cacheIndexes {
			getCache(c, cacheIndex).clear(c)
		}
		return input.run(c, next)
	}, input)
}
