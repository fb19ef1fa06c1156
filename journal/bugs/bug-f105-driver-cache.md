# F105: asyncpg and JDBC never prepared a changed statement again

- **Found by:** the `clients` tester.
- **Symptom:** After `ADD COLUMN`, a cached `SELECT *` got 0A000 until the connection closed.
- **Cause:** Those drivers match the error's routine field, `RevalidateCachedQuery`, which was not sent.
- **Fix:** The error has that field.
- **Test:** `TestStatementsFollowOtherSessionsDDL`.
- **Cost:** None.
