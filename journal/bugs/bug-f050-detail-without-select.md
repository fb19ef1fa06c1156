# A role without SELECT read stored rows from an error's DETAIL

**Found by.** The `privacy` tester.

**Symptom.** With only `UPDATE`, `UPDATE payouts SET is_reviewed = NULL` returned "Failing row contains" and every shared column.

**Cause.** The errors of constraints checked no privilege.

**Fix.** They quote a row or a key only to a role with `SELECT` on its table. PostgreSQL also shows the columns that the statement
assigned; Domicile shows none. Handlers and digests see the DETAIL, so programs before version 3 keep it.

**Test.** `TestErrorDetailNeedsSelectPrivilege` in `sql`.

**Cost.** None.
