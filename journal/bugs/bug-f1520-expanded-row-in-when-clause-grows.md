# F1520: `ROW(NEW.*)` in a `WHEN` clause has the columns that its table gains later

- **Status:** Fixed, for a trigger that is created from cluster version 5 on.
- **Found by** the tester of clients and SQL, with [F1461](bug-f1461-view-omits-later-columns-of-whole-row.md).
- **Symptom:** With `ROW(OLD.*) IS DISTINCT FROM ROW(NEW.*)`, the trigger fires for a change of a later column. PostgreSQL expands the `*` when the trigger is created.
- **Cause:** The clause is stored as text, and is bound to the current columns.
- **Fix:** `CREATE TRIGGER` stores the list of columns in place of that `*`. The trigger then depends on them, as in PostgreSQL. An earlier trigger has no record of its columns, and keeps its behavior until it is replaced.
- **Test:** The suite `conversions` in `difftest`.
