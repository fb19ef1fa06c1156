# F876: a `STABLE` trigger function, or one in `WHEN`, sees the writes of its statement

- **Status:** Fixed.
- **Found by** the tester of SQL.
- **Symptom:** It counted 0, 1 and 2 rows, where PostgreSQL counts 0 each time.
- **Cause:** Every trigger cleared the statement's snapshot.
- **Fix:** From cluster version 5 on, the triggers of the statement's own table keep it for the clause and for a stable body.
- **Second fix:** That left three cases, which no known issue listed. From cluster version 6 on:
  - The rows of a `COPY`, which are separate statements, share one snapshot, and its `AFTER` triggers get that too.
  - A foreign key action has a snapshot of its own for `BEFORE` triggers and `WHEN` clauses. Its `AFTER` triggers get that of the outer statement, as in PostgreSQL.
  - A stable `AFTER` trigger that reads any table makes its statement keep a snapshot, since another trigger may write that table first.
- **Test:** `difftest/testdata/trigger_order.sql` compares with PostgreSQL, and `sql/testdata/version4/triggers.txt` has both versions. `TestCopyMatchesItsStatement` has the `COPY`.
