# F106: unprepared statements got 0A000 during ADD COLUMN

- **Found by:** the `clients`, `histories` and `concurrency` testers.
- **Symptom:** A simple `SELECT *` or `RETURNING *` failed with "cached plan must not change result type".
- **Cause:** A recompilation was compared with the gateway's own first attempt, whose columns the client had never been told.
- **Fix:** Only `Describe` fixes a statement's columns. `DECLARE` and `COPY TO` release them again, and `FORCE_QUOTE` applies to the columns of the result.
- **Test:** `TestStatementsFollowOtherSessionsDDL`.
- **Cost:** None.

## The extended protocol

- **Found by:** the `sessions` tester.
- **Cause:** `Parse` fixed the columns of an unnamed statement, although the client had not received them.
- **Fix:** If `Execute` directly follows the first `Describe` of its first portal, and the `RowDescription` is still buffered, that is sent with the result instead.
- **Test:** `TestValidRequestsGetNoSpuriousError`.
- **If the client has the columns:** the result of the unnamed statement omits those that were added (`TestDescribedStatementsSurviveAddColumn`). Any other change, or an added column with the name of a described one, gives 0A000 as in PostgreSQL.
