# F983: DDL ignores what a `WHEN` clause depends on

- **Status:** Fixed from cluster version 5 on.
- **Found by** the reviewer of the code since `74db538`.
- **Symptom:** After dropping a function or renaming a sequence that a `WHEN` clause used, every write to the table failed.
- **Cause:** Only the trigger's own function counted as a dependency.
- **Fix:** Dropping a routine or a relation that the clause uses gets 2BP01, or drops the trigger. A rename edits the clause. A view depends on its `regclass` literals.
  `RENAME COLUMN` handles a name with `UESCAPE`.
- **Test:** `definitions.sql` of the differential test.
