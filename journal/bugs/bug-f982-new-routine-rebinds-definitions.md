# F982: a new routine replaces the built-in function in existing views and triggers

- **Status:** Fixed from cluster version 5 on.
- **Found by** the reviewer of the code since `74db538`.
- **Symptom:** After `CREATE FUNCTION log`, a view returned other values. After `age(date)`, every call of the built-in `age` got 42883.
- **Cause:** Definitions are bound again at each use, and any routine of such a name had precedence.
- **Fix:** `CREATE FUNCTION` adds `pg_catalog` to the stored calls that it would take over, so a dump keeps them too. A scalar call that the routine does not accept goes to the built-in function.
  Dropping a routine that a view calls gets 2BP01, even if a built-in function would take over.
- **What remains:** In a statement, a routine with the name of an aggregate or a set-returning function of version 4 hides that function whatever the arguments (42883), unless the call has `pg_catalog`.
- **Tests:** `definitions.sql` of the differential test, and `testdata/version4/stored_definitions.txt`.
