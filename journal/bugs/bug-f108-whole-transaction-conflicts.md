# A transaction that was sent whole got 40001 after SET, SHOW or BEGIN

**Found by.** The `histories`, `clients` and `concurrency` testers.

**Symptom.** `UPDATE ... RETURNING; RESET statement_timeout` on a contended row failed in two of three attempts.

**Cause.** Every utility statement first ran the queued calls, which made the transaction interactive.

**Fix.** `SET`, `SHOW`, `BEGIN` and `DEALLOCATE` run ahead, and the queued calls keep their settings and status
(`pgwire/segment.go`). At the commit they are one request, in which each call has its role and time zone. Rerunning the
transaction after a conflict would starve on a hot row. It is still interactive around `set_config`, and if `READ ONLY` or the idempotency key changes between its statements.

**Test.** The scripts of `pgwire`, the suite `settings` in `difftest`, and `TestSessionStatementsInAWholeTransaction` in `e2e`.

**Cost.** The statements of such a transaction that writes share the longest of their timeouts.

**Follow-up.** The `protocol` tester still got 40001 after `ANALYZE`, `DISCARD TEMP`, `UNLISTEN` and `SET` of an old session token.
These and `DISCARD PLANS` change nothing, so they run ahead too (`TestStatementsWithoutEffectKeepATransactionWhole`). Not fixed:
`DISCARD SEQUENCES` and a token above the session's, which depend on the queued calls.

**DDL, waits and `COPY`.** Each call now also has its own timeouts and its own values for `current_setting` (`gateway/call_settings.go`).
So those, `CLOSE`, `COPY TO` and a Parse of DDL keep a transaction whole (`TestTransactionFormsGetOnlyTheirErrors`, `TestDDLKeepsATransactionWhole`).
Not attempted: savepoints, cursors, `set_config` and a query that is prepared after DDL, where a later message needs the effects of an earlier one.

**A `COPY` whose columns DDL changes.** It got 40001, and one with a column list rounded its values to the old type. The queued rows are now
read again for the new types. A personal field that would become shared gets 42501
(`TestCopyUsesTheColumnOrderOfTheTableThatItWrites`).

**Regressions, found by the `pipelines` tester.** The same tests cover them.

- Following a new column order swapped fields silently. That is undone: a moved, renamed or replaced column gives 40001.
- The 42501 was skipped if a shared column took a personal one's name, since result types are never personal. The gateway now also compares the parameters.
- A whole migration filled a column with `current_setting`'s value from before a `SET`. An internal call now keeps the settings of the call that caused it.

**The 40001 of that `COPY`** broke the promise, and told clients to resend the same fields to the new order. A renamed column now keeps
its field, since both serial orders agree. For a moved or replaced one no right answer exists: the DDL has committed, so the `COPY`
cannot precede it, and after it the fields reach other columns. That is now 22P04, which no client retries. `bd2cc5f` matched
the fields by name, which equals neither order.

**Savepoints: a failed attempt (`03d9cb5`).** If the `COMMIT` conflicted while all responses were still buffered, the calls ran again as one request,
whose results replaced them. The `reruns` tester made that second run end in 40003 and commit. The client then kept the discarded run's rows:
`RETURNING` gave 47, and 48 was stored. It also stored a personal value in a column that DDL had made shared. Both are worse than the 40001, so it is undone.
