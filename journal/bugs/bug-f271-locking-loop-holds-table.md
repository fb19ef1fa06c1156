# F271: a locking loop with `LIMIT` held its table in memory

- **Found by** the `cursors` tester, as a regression of F229.
- **Symptom:** `FOR r IN SELECT ... LIMIT 10 FOR UPDATE` got 53200 on 800,000 rows, or on 260,000 with four workers.
- **Cause:** Its sort kept all rows, in case the loop omitted some. Its scan buffered rows before `WHERE`.
- **Fix:** The only locking query of a loop computes the rows up to its `LIMIT`, with a bounded sort and unbuffered scans. If it omits one, it runs again on the statement's snapshot with eight times the limit. Other chunked scans apply a condition without a subquery before they buffer.
- **Tests:** `TestLockingLoopDoesNotHoldItsTableInMemory`, and the suite `unfetched rows` in `difftest` for the results.
- **A `LIMIT` outside the locking subquery:** From cluster version 5 it also applies to the subquery, unless a `WHERE`, `ORDER BY` or `OFFSET` lies between them. Such a sort holds all its rows with or without `FOR UPDATE`, under the ordinary limit of a statement.
  By the code, a second `FOR UPDATE` around the subquery locks no further relation, so it plans no second locking query. The same test covers both forms.

## A further run gave other rows

- **Symptom:** A loop repeated or missed a row if its body changed a setting that its query read. It also repeated the notices and draws of `STABLE` routines.
- **Cause:** A further run skips as many rows as the earlier ones produced, but only its tables were on a snapshot.
- **Fix:** All runs share an `eval.SettingCache`, and drop the notices of the rows that they skip. A query whose routines call `nextval`, `set_config`, `random` or the like runs once, like a volatile one.
- **Rejected:** Running once whenever the query reads a setting would hold its table in memory again.
- **Tests:** The suite `unfetched rows` in `difftest`, and `TestLockingLoopRepeatsNoNotice`.
