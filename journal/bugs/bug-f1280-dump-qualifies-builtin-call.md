# F1280: a dump gives built-in calls the schema `public`

- **Status:** Fixed.
- **Found by** the tester of the fixes to stored definitions.
- **Symptom:** The load failed for a default, a check or a view that called a built-in function with the name of a routine.
- **Cause:** The dump qualified calls by their names.
- **Fix:** That of [F1277](bug-f1277-dump-rebinds-builtin-call.md).
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`.
