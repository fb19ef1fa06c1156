# F888: a `WHEN` clause has no privilege check if the trigger's function is `SECURITY DEFINER`

- **Status:** Fixed.
- **Found by** the tester of privacy and access control.
- **Symptom:** A routine in the clause ran as the caller without any check.
- **Cause:** Its requirements were recorded for the trigger's function, and those of a definer are ignored.
- **Fix:** From cluster version 5 on, they are those of the firing statement. Reading `OLD` and `NEW` in the clause of a definer's trigger needs no privilege, as in PostgreSQL.
- **Test:** `sql/testdata/version4/trigger_subjects.txt`, with both versions.
