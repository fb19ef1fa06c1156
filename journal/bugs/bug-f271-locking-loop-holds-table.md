# F271: a locking loop with `LIMIT` held its table in memory

- **Found by** the `cursors` tester, as a regression of F229.
- **Symptom:** `FOR r IN SELECT ... LIMIT 10 FOR UPDATE` got 53200 on 800,000 rows, or on 260,000 with four workers.
- **Cause:** Its sort kept all rows, in case the loop omitted some. Its scan buffered rows before `WHERE`.
- **Fix:** The only locking query of a loop computes the rows up to its `LIMIT`, with a bounded sort and unbuffered scans. If it omits one, it runs again on the statement's snapshot with eight times the limit. Other chunked scans apply a condition without a subquery before they buffer.
- **Tests:** `TestLockingLoopDoesNotHoldItsTableInMemory`, and the suite `unfetched rows` in `difftest` for the results.
- **Cost:** With two locking queries, or a `LIMIT` outside the locking subquery, a sort's input is still held in memory. An inner locking query omits other rows in a further run, so the outer one cannot be repeated.
- **Remains:** That cost. `loopWithLimitOutsideLockingQuery`, an expected failure, gets 53200 on a table of 600 MB. Two locking queries also plan an unbounded sort, but got no error on that table, for an unknown reason.

## A further run gave other rows

- **Symptom:** A loop repeated or missed a row if its body changed a setting that its query read. It also repeated the notices and draws of `STABLE` routines.
- **Cause:** A further run skips as many rows as the earlier ones produced, but only its tables were on a snapshot.
- **Fix:** All runs share an `eval.SettingCache`, and drop the notices of the rows that they skip. A query whose routines call `nextval`, `set_config`, `random` or the like runs once, like a volatile one.
- **Rejected:** Running once whenever the query reads a setting would hold its table in memory again.
- **Tests:** The suite `unfetched rows` in `difftest`, and `TestLockingLoopRepeatsNoNotice`.
