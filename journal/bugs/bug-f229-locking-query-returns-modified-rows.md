# F229: `FOR UPDATE` returned rows that its transaction had since modified

- **Found by** the `connectors` tester.
- **Symptom:** A loop over `SELECT ... WHERE NOT is_paid FOR UPDATE`, whose body also settled the next payout, paid that one again. Cursors returned deleted rows. PostgreSQL locks a row when it is fetched, and omits it if the transaction has modified it since the query started.
- **Cause:** A locking clause only set a flag.
- **Fix:** While such a query is open, `eval.ModificationLog` records the keys of updated and deleted rows. Rollbacks and probes truncate it. The plan tests each row before `LIMIT`, and a loop fetches in PostgreSQL's batches. A cursor or portal keeps the keys of its rows, and tests them at each fetch. The client thereby learns which rows later statements modified, so those statements carry a digest of their keys, which replay verifies. Programs before version 3 omit nothing.
- **Rejected:** Comparing the stored row misses an update that changes nothing. Giving every locking loop the snapshot of a volatile loop would read a whole queue for `LIMIT 1`; a loop with `LIMIT` scans in growing chunks instead.
- **What failed:** A preview of later calls shared the transaction's log, and so added its keys to the running call's digest. `difftest` showed the false 40001.
- **Still different:** A cursor holds only its result, so it cannot replace an omitted row under `LIMIT`, `OFFSET` or a locking subquery. That fetch gets 0A000. A locking subquery omits nothing in a write, or unless it is the only source of a `SELECT` (F311).
- **Tests:** The suite `unfetched rows` in `difftest`, `TestCommitVerifiesTheRowsThatALockingCursorOmitted` and `TestVersion2KeepsItsPlans`.
- **Cost:** After a locking cursor, a transaction gets 40001 if a statement would now modify other rows of the cursor's tables. A locking loop with `LIMIT` may read eight times the rows that it uses. F271 bounds its memory.

## The locking query of a write (open)

- **Symptom:** `INSERT INTO receipts SELECT id, settle_payout(id + 1) FROM payouts FOR UPDATE` gives a receipt for each settled payout.
- **Attempt:** 79a86dc3 made a write test its locked rows if it called a writing routine, or locked its own table in `RETURNING`, in `ON CONFLICT` or in the source of an upsert.
- **Why it was undone:** The `queues` tester showed that it was worse than the bug. The planner runs a subquery again between writes, or streams one that PostgreSQL reads first. The subquery then omitted the rows just written and refilled its `LIMIT`, so a `DELETE` of 6 jobs deleted all 60. Its sort also lost its bound (53200), and an upsert of 3 rows buffered its whole table.
- **Tests:** `TestWriteKeepsTheLimitOfItsLockingSubquery` and `TestWriteWithLockingSubqueryDoesNotHoldItsTableInMemory` fail with that attempt. The bug has an expected failure.

## The cursor's refusal (open)

Three designs were considered, and none was built:

- Computing the rows beyond `LIMIT` at `DECLARE` holds the table in memory, as in F271.
- Running the query again at the fetch needs the transaction's state as of `DECLARE`, and a program that tells replay how many rows to verify.
- Omitting the row only if the result is shorter than its `LIMIT` is exact, but the program would then fail only once its queue is long.

## Outcome

No locking query returns a row that was modified before it reached that row. One that cannot omit it gets 0A000, at run time, so the usual queue statements still work.

- The planner may run a subquery again, and the rows that the statement has just processed must not fail that run (F311). So the query remembers the rows that it has returned, with its outer values.
- A write alternates with a locking subquery that is correlated with its target and reads the same table, as in PostgreSQL. It read all rows first, so no check could see the conflict.
- A cursor reports the rows of such subqueries too, and their fetch gets the existing 0A000.
- **Exception:** `(SELECT ... LIMIT 2 FOR UPDATE) d JOIN jobs j` first got 0A000 if processing the first row of `d` modified the second, although 74db538 ran it. PostgreSQL's default plans disagree: it processed 20 jobs of a small table, and 40 of a large one with an index. So the answer is undefined, and a joined, uncorrelated subquery with `LIMIT` counts as locked first.
- **Not defined:** If Domicile reads a subquery first and a PostgreSQL plan streams it, the two lock at different times and can differ. The manual's page on `SELECT` says only that the rows which a subquery returns are locked, and leaves the order of a join to the planner.
- **Tests:** `TestLockingSubqueryRefusesARowThatItsStatementHasModified`, and the suite `unfetched rows` in `difftest`.
