# F283: a locking loop gets the error of a row past its limit

- **Found by** the `loops` tester, as a regression of F271's fix.
- **Symptom:** `FOR r IN SELECT id FROM (SELECT id FROM jobs WHERE payload::int > 0 ORDER BY id FOR UPDATE) x LIMIT 10` gets 22P02 for row 50. PostgreSQL does not.
- **Cause:** `buildChunkedBuffer` evaluates up to eight times the needed rows, and returned an error before the rows that precede it. A plain `LIMIT 20 FOR UPDATE` did the same once its body had modified row 15.
- **Fix:** It produces those rows first, and returns the error only if the consumer asks for another. That applies to the errors that `EXCEPTION` can catch. The others, such as a limit or a missing privilege, still end the statement at once.
- **Test:** `TestLockingLoopRaisesOnlyTheErrorsOfFetchedRows`.
