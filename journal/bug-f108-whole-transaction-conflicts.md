# A transaction that was sent whole got 40001 after SET, SHOW or BEGIN

**Found by.** The `histories`, `clients` and `concurrency` testers.

**Symptom.** `UPDATE ... RETURNING; RESET statement_timeout` on a contended row failed in two of three attempts.

**Cause.** Every utility statement first ran the queued calls, which made the transaction interactive.

**Fix.** `SET`, `SHOW`, `BEGIN` and `DEALLOCATE` run ahead, and the queued calls keep their settings and status
(`pgwire/segment.go`). At the commit they are one request, in which each call has its role and time zone. Rerunning the
transaction after a conflict would starve on a hot row. It is still interactive after DDL, around a call that reads or changes a
setting or waits, and if `READ ONLY` or the idempotency key changes between its statements.

**Test.** The scripts of `pgwire`, the suite `settings` in `difftest`, and `TestSessionStatementsInAWholeTransaction` in `e2e`.

**Cost.** The statements of such a transaction that writes share the longest of their timeouts.

**Follow-up.** The `protocol` tester still got 40001 after `ANALYZE`, `DISCARD TEMP`, `UNLISTEN` and `SET` of an old session token.
These and `DISCARD PLANS` change nothing, so they run ahead too (`TestStatementsWithoutEffectKeepATransactionWhole`). Not fixed:
`CLOSE`, `DISCARD SEQUENCES` and a token above the session's, which depend on the queued calls.

**Regression.** The same tester found that in `COPY ...; SET statement_timeout = 200; SELECT pg_sleep(3)` the query shared the
`COPY`'s exemption from the timeout. One request has one timeout, so this part of the fix is undone: a query after a `COPY` and a
`SET` or `SHOW` makes the transaction interactive again (`TestTimeoutOfASegmentAfterCopy`). Not fixed: a query that directly
follows a `COPY` in one request is exempt, as on `bd2cc5f`.

**A `COPY` whose columns DDL changes.** It got 40001, and one with a column list rounded its values to the old type. The queued rows are now
read again for the new columns, as a client's retry would. A personal field that would become shared gets 42501
(`TestCopyUsesTheColumnOrderOfTheTableThatItWrites`).
