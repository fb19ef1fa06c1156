# F949: a routine in a subquery's output runs although the outer condition is false

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of admitted limits.
- **Symptom:** With an uncorrelated, false `EXISTS` outside, the query returned nothing, and committed the routine's write for every row. PostgreSQL 15 makes no call, though its manual leaves the order open.
- **Cause:** `pushIntoVolatileItems` moves only the conditions that read the subquery. F332 records a fix that was reverted.
- **Fix:** If a `FROM` clause has side effects, its conditions that read no row and are not volatile run once before it, as in PostgreSQL (`one_time_filter.go`). A volatile one moves into the only subquery. No condition is divided, so none loses its guard.
- **Cost:** Such a condition reads its homes even if the clause has no row. The exception is a single subquery with side effects only in its outputs, which tests it at its first row (F332).
- **Tests:** The suite `one-time filter` in `difftest`, and `sql/testdata/version4/evaluation.txt`.
