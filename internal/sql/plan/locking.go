package plan

import (
	"slices"

	pg_query "github.com/pganalyze/pg_query_go/v6"

	"github.com/domicile-db/domicile/internal/base/codec"
	"github.com/domicile-db/domicile/internal/base/sqlerr"
	"github.com/domicile-db/domicile/internal/sql/catalog"
	"github.com/domicile-db/domicile/internal/sql/eval"
	"github.com/domicile-db/domicile/internal/sql/value"
)

// bindLockingClauses applies FOR UPDATE and the similar clauses of statement, which is bound as q.
func (b *compiler) bindLockingClauses(q *query, statement *pg_query.SelectStmt) {
	for _, node := range statement.LockingClause {
		clause := node.GetLockingClause()
		if !b.scope.IsBeforeVersion4 {
			b.summary.SkipsLockedRows = b.summary.SkipsLockedRows || clause.WaitPolicy == pg_query.LockWaitPolicy_LockWaitSkip
		} else if clause.WaitPolicy != pg_query.LockWaitPolicy_LockWaitBlock && !b.scope.IsStored {
			abortWith(sqlerr.NewUnsupported("SKIP LOCKED or NOWAIT"))
		}
		if len(q.windows)+len(q.targetSets) > 0 {
			abort(sqlerr.FeatureNotSupported, "FOR UPDATE is not allowed with window functions or set-returning functions in the target list")
		}
		if len(clause.LockedRels) == 0 {
			b.lockQuery(q, "", clause)
		}
		for _, locked := range clause.LockedRels {
			name := locked.GetRangeVar()
			if name.Schemaname != "" {
				abort(sqlerr.SyntaxError, "FOR UPDATE must specify unqualified relation names")
			}
			if !slices.ContainsFunc(listRelations(q.from...), func(r *relation) bool { return r.name == name.Relname }) {
				abort(sqlerr.UndefinedTable, `relation "%s" in FOR UPDATE clause not found in FROM clause`, name.Relname)
			}
			b.lockQuery(q, name.Relname, clause)
		}
	}
}

// lockQuery applies a locking clause to the relations of q that have name, or to all of them if it is "".
func (b *compiler) lockQuery(q *query, name string, clause *pg_query.LockingClause) {
	keys := b.lockItems(q.from, name, clause)
	q.addLockClause(keys, clause)
	q.lockedKeys = append(q.lockedKeys, subtractRelations(keys, q.lockedKeys)...)
}

// lockItems is lockQuery for items, and returns their lockedKeys.
func (b *compiler) lockItems(items []*fromItem, name string, clause *pg_query.LockingClause) (keys []*relation) {
	for _, item := range items {
		switch {
		case item.relation == nil:
			keys = append(keys, b.lockItems([]*fromItem{item.left, item.right}, name, clause)...)
		case name != "" && item.relation.name != name:
			continue
		case item.query != nil && item.query.isMergeable():
			item.lockedKeys = b.lockItems(item.query.from, "", clause)
		case item.query != nil:
			b.lockQuery(item.query, "", clause)
		case item.table != nil:
			b.locksRows, b.summary.LocksRows = true, true
			if item.lockedKeys == nil && !b.scope.IsBeforeVersion3 {
				item.lockedKeys = []*relation{b.newStoredRelation()}
				item.lockedKeys[0].columns[0].isUsed = true
				b.recordTableUse(item.relation, catalog.Update)
			}
		}
		keys = append(keys, item.lockedKeys...)
	}
	return keys
}

// interleaveLockingQuery makes a write alternate with q if that runs for each of its rows and locks rows of the same table.
func (b *compiler) interleaveLockingQuery(q *query) {
	isTarget := func(r *relation) bool { return r.definition != nil && r.definition == b.writes.target }
	if len(q.lockedKeys) > 0 && !b.scope.IsBeforeVersion4 && slices.ContainsFunc(listRelations(q.from...), isTarget) &&
		slices.ContainsFunc(q.outer, func(outer *column) bool { return isTarget(outer.relation) }) {
		b.needsSnapshot = true
	}
}

// isMergeable reports whether PostgreSQL merges q, a subquery in FROM, into the query around it.
func (q *query) isMergeable() bool {
	return !q.isGrouped && !q.hasRowWindow() && len(q.order)+len(q.distinctTargets)+len(q.windows)+len(q.targetSets)+len(q.commonTables)+len(q.lockedKeys) == 0 &&
		!slices.ContainsFunc(q.targets, func(target namedExpr) bool { return target.expr.mustEvaluate() })
}

// markLockingQueries sets checksLockedRows in the locking queries among q, the outermost query of a SELECT, and its
// chain of streamed inputs. Those run once, and reach each row at the same time as in PostgreSQL. Any other may run
// again, or later than there, and would replace the rows that the statement has processed by further ones.
func (b *compiler) markLockingQueries(q *query) {
	for ; q != nil; q = q.findStreamedInput() {
		if len(q.lockedKeys) > 0 {
			q.checksLockedRows = true
			b.lockingQueryCount++
		}
	}
	if b.locksRows && !b.scope.IsBeforeVersion4 {
		// The body of a loop must alternate with buildLockingRefusal too.
		b.lockingQueryCount = max(b.lockingQueryCount, 1)
	}
}

// pushLimitToLockingQuery gives the LIMIT of q, the query of a loop, to the streamed inputs through which each row reaches its result.
// A locking query among them then needs only that many rows of its sort.
func pushLimitToLockingQuery(q *query) {
	isRepeatable := func(limit *expr) bool {
		return limit != nil && !limit.contains(func(node *expr) bool { return node.op == opSubquery || node.op == opRoutine })
	}
	for input := q.findStreamedInput(); input != nil && len(q.lockedKeys) == 0; q, input = input, input.findStreamedInput() {
		if input.limit == nil && isRepeatable(q.limit) && q.offset == nil && len(q.where)+len(q.order)+len(q.targetSets) == 0 {
			input.limit = q.limit
		}
	}
}

// findStreamedInput returns the subquery or common table that is the only source of q and has no other reader. It returns
// nil if there is none, or if PostgreSQL may read it whole first. A subquery in WHERE can become a join there.
func (q *query) findStreamedInput() *query {
	hasSubquery := func(conjunct *expr) bool {
		return conjunct.contains(func(node *expr) bool { return node.op == opSubquery })
	}
	if len(q.from) != 1 || q.isGrouped || len(q.distinctTargets)+len(q.windows) > 0 || slices.ContainsFunc(q.where, hasSubquery) {
		return nil
	}
	if common := q.from[0].commonTable; common != nil && common.referenceCount == 1 {
		return common.query
	}
	return q.from[0].query
}

// maySkipLockedRows reports whether a routine or a loop's body may modify a row before q locks it.
func (b *compiler) maySkipLockedRows(q *query) bool {
	return q.checksLockedRows && (b.needsSnapshot || b.isInterleaved)
}

// isChunkedQuery reports whether q, the only locking query of a loop, first computes just the rows up to its LIMIT.
// If it omits some of them, it runs again on the statement's snapshot with a higher limit.
func (b *compiler) isChunkedQuery(q *query) bool {
	return b.scansInChunks && b.lockingQueryCount == 1 && q.checksLockedRows && q.limit != nil
}

// buildLocking omits the rows of input, the result of q before its LIMIT, that derive from a locked row which
// the transaction has modified since the statement started. For a client's cursor it reports the locked rows.
func (b *compiler) buildLocking(q *query, input *operator, window *rowWindow) *operator {
	registers, maySkip := listUsedRegisters(q.lockedKeys...), b.maySkipLockedRows(q)
	isClientQuery := b.scope.ResolveVariable == nil
	if !q.checksLockedRows {
		return b.buildLockingRefusal(q, input)
	} else if !maySkip && !isClientQuery {
		return input
	}
	if maySkip && !b.needsSnapshot {
		input = buildBuffer(input, append(q.outputs.listRegisters(), registers...))
	} else if b.isChunkedQuery(q) {
		input = buildChunkedBuffer(input, append(q.outputs.listRegisters(), registers...), window)
	}
	b.skipsModifiedRows = b.skipsModifiedRows || maySkip
	affectsOtherRows := !q.isStatement || q.hasRowWindow()
	return buildRowStep("", input, func(c *eval.Context) (bool, error) {
		lockedRows := c.LockedRows
		for _, register := range registers {
			if c.Row[register].IsNull() {
				continue
			}
			key := c.Row[register].GetBytes()
			if maySkip && c.Modifications.IsModifiedSince(key, getState(c).modificationCount) {
				return false, nil
			}
			if isClientQuery && c.Portal.IsPartial() {
				lockedRows = append(lockedRows, eval.LockedRow{Key: slices.Clone(key), AffectsOtherRows: affectsOtherRows})
			}
		}
		c.LockedRows = lockedRows
		return true, nil
	})
}

// markJoinedQueries sets isJoined in the queries among items, the inputs of a join.
func markJoinedQueries(items ...*fromItem) {
	for _, item := range items {
		switch {
		case item.relation == nil:
			markJoinedQueries(item.left, item.right)
		case item.commonTable != nil:
			item.commonTable.query.isJoined = true
		case item.query != nil:
			item.query.isJoined = true
		}
	}
}

// mayBeLockedFirst reports whether q selects a batch of rows that a plan of PostgreSQL locks before the join has a result.
func (q *query) mayBeLockedFirst() bool { return q.isJoined && q.limit != nil && len(q.outer) == 0 }

// buildLockingRefusal is buildLocking for a query that cannot omit rows. It fails with 0A000 at a modified row instead, unless an
// earlier run of q with the same outer values has returned that row. The runs then count as one.
func (b *compiler) buildLockingRefusal(q *query, input *operator) *operator {
	isExempt := q.mayBeLockedFirst() && b.scope.ClusterVersion < 5
	mayBeModified, isClientQuery := b.needsSnapshot && !isExempt, b.scope.ResolveVariable == nil && b.writes.target == nil
	if len(q.lockedKeys) == 0 || b.scope.IsBeforeVersion4 || !mayBeModified && !isClientQuery {
		return input
	}
	b.skipsModifiedRows = b.skipsModifiedRows || mayBeModified
	registers, cacheIndex := listUsedRegisters(q.lockedKeys...), b.newCacheIndex()
	identityRegisters := slices.Clone(registers)
	for _, outer := range q.outer {
		identityRegisters = append(identityRegisters, outer.register)
	}
	var identity []eval.Expr
	for _, register := range identityRegisters {
		identity = append(identity, func(c *eval.Context) (value.Value, error) {
			var encoded codec.Writer // unlike a comparison, this needs no personal value
			c.Row[register].Encode(&encoded)
			return value.NewBytea(encoded), nil
		})
	}
	return buildRowStep("", input, func(c *eval.Context) (bool, error) {
		isCursor := isClientQuery && c.Portal.IsPartial()
		if !mayBeModified && !isCursor {
			return true, nil
		}
		if _, isNew, err := getCache(c, cacheIndex).keys.addValues(c, identity); !isNew || err != nil {
			return err == nil, err
		}
		for _, register := range registers {
			if c.Row[register].IsNull() {
				continue
			}
			key := c.Row[register].GetBytes()
			if mayBeModified && c.Modifications.IsModifiedSince(key, getState(c).modificationCount) {
				return false, sqlerr.NewUnsupported("locking a row that the statement has already modified, in a write, a join or an expression,").
					WithHint("Select the rows in an earlier statement, or omit FOR UPDATE.")
			}
			if isCursor {
				c.LockedRows = append(c.LockedRows, eval.LockedRow{Key: slices.Clone(key), AffectsOtherRows: true})
			}
		}
		return true, nil
	})
}
