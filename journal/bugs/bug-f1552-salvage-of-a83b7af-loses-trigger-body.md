# F1552: a salvage export of `a83b7af` loses the body of a trigger function

- **Status:** It is a form of F1413. The changelog has the step that avoids it.
- **Found by** the tester of the fixes to dumps.
- **Symptom:** `post-data.sql` got 42501 for a literal of a shared column, and the function kept its empty body.
- **Cause:** That export lacks the settings of a dump, and the proposed step omitted `check_function_bodies`.
- **Test:** The expected failure `F1413`. The tester's control ran the step.
