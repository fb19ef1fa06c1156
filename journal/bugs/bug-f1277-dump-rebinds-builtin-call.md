# F1277: a dump or a salvage gives the built-in calls of version 4 to a routine

- **Status:** Fixed.
- **Found by** the tester of the fixes to stored definitions.
- **Symptom:** After the load, a view and a `WHEN` clause called the routine `to_char` instead of the built-in function.
- **Cause:** The exported text lacks the version that selects its binding, and the dump qualified calls by their names.
- **Fix:** Both bind the definition, and add `pg_catalog` to each built-in call that has the name of a routine.
- **Test:** `TestExportedDefinitionsOfVersion4KeepTheirBuiltinCalls`.
