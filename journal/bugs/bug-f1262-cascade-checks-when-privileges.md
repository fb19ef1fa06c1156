# F1262: the `WHEN` clause of a definer's trigger gives 42501 in a cascade

- **Status:** Fixed.
- **Found by** the tester of the fixes to the change feed and to triggers.
- **Symptom:** A deletion that PostgreSQL accepts was refused. That was a regression of the fix of F888.
- **Cause:** The clause's requirements became those of the statement, although PostgreSQL performs a foreign key action as the table's owner.
- **Fix:** For a `SECURITY DEFINER` function they apply only to statements on the trigger's own table.
- **Test:** `sql/testdata/version4/trigger_subjects.txt`.
