# F1465: two session settings disable `NOT NULL` inside a `SECURITY DEFINER` routine

- **Status:** Fixed.
- **Found by** the tester of clients and SQL.
- **Symptom:** A role with only `EXECUTE` set `check_function_bodies` and `row_security` to `off`, and the routine stored NULL in a `NOT NULL` personal column. No release has this.
- **Cause:** The exemption for the load of a dump combined the caller's settings with the routine's role.
- **Fix:** It never applies inside such a routine.
- **Test:** `TestSettingsOfADumpKeepNotNullForARoleThatCannotErase`.
