# F106: unprepared statements got 0A000 during ADD COLUMN

- **Found by:** the `clients`, `histories` and `concurrency` testers.
- **Symptom:** A simple `SELECT *` or `RETURNING *` failed with "cached plan must not change result type".
- **Cause:** A recompilation was compared with the gateway's own first attempt, whose columns the client had never been told.
- **Fix:** Only `Describe` fixes a statement's columns. `DECLARE` and `COPY TO` release them again, except for `COPY TO` with `FORCE_QUOTE`, which can still get the error.
- **Test:** `TestStatementsFollowOtherSessionsDDL`.
- **Cost:** None.
