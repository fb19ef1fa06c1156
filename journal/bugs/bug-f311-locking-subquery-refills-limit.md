# F311: a locking subquery gave more rows than its `LIMIT`

- **Found by** the `queues` tester, as a regression of F229's fix.
- **Symptom:** A `SELECT` with a writing routine, or a loop, claimed 7 jobs through `EXISTS` over a CTE with `LIMIT 3 FOR UPDATE`, and all 60 through `LATERAL (... LIMIT 2 FOR UPDATE)` for 3 tenants. A cursor over such a CTE got a false 0A000. F229 describes the same regression in writes.
- **Cause:** The planner treats a subquery as a function of the snapshot, so it may run it again, or stream it where PostgreSQL reads it first. A locking one omitted the rows that had just been processed, and replaced them.
- **Fix:** `markLockingQueries` lets only the outermost query of a `SELECT` and its chain of sole, streamed inputs omit rows. Those run once. Any other locking query omits nothing, as in version 2.
- **Rejected:** Caching locking CTEs leaves `LATERAL` and the streamed side of a hash join wrong.
- **Tests:** `TestRepeatedLockingSubqueryKeepsItsLimit`, and the suite `unfetched rows` in `difftest`. About 2,400 generated statements (joins, `LATERAL`, subqueries, CTEs, recursion, set operations and SQL functions, in a `SELECT`, a loop, a cursor and an `UPDATE`) were compared with PostgreSQL 15 and with bd2cc5f. Before the fix over 200 were wrong where bd2cc5f is right, and after it none.
- **Cost:** F229 is open again for those other locking queries, including some that had matched PostgreSQL. A cursor returns their modified rows instead of 0A000.
