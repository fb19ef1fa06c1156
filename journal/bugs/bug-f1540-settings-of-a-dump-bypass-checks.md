# F1540: any role bypasses two checks with the settings of a dump

- **Status:** Fixed.
- **Found by** a review of the fixes of F939 and F946.
- **Symptom:** After `SET check_function_bodies = off; SET row_security = off`, a role with only `INSERT` stored NULL in a `NOT NULL` personal column, and copied a one-word name to a shared column.
- **Cause:** Those settings alone marked the load of a dump, and every role may change them.
- **Fix:** The first exemption needs `domicile_erase`, and the second `domicile_disclose`. Each of those roles can have that effect anyway. The first exists only from cluster version 5 on, and the second is the gateway's.
- **Tests:** `TestSettingsOfADumpKeepNotNullForARoleThatCannotErase` and `TestOnlyUnchangedTablesOfADumpSkipTheCheckForRepeatedValues`.
