# F271: a locking loop with `LIMIT` held its table in memory

- **Found by** the `cursors` tester, as a regression of F229.
- **Symptom:** `FOR r IN SELECT ... LIMIT 10 FOR UPDATE` got 53200 on 800,000 rows, or on 260,000 with four workers.
- **Cause:** Its sort kept all rows, in case the loop omitted some. Its scan buffered rows before `WHERE`.
- **Fix:** The only locking query of a loop computes the rows up to its `LIMIT`, with a bounded sort and unbuffered scans. If it omits one, it runs again on the statement's snapshot with eight times the limit. Other chunked scans apply a condition without a subquery before they buffer.
- **Tests:** `TestLockingLoopDoesNotHoldItsTableInMemory`, and the suite `unfetched rows` in `difftest` for the results.
- **Cost:** A further run repeats the notices of `STABLE` routines, and sees settings that the loop's body has changed. With two locking queries, or a `LIMIT` outside the locking subquery, a sort's input is still held in memory.
