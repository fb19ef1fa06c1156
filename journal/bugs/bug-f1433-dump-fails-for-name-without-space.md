# F1433: a dump fails for a quoted table name without a space

- **Status:** Fixed.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A view has `FROM"riders"`, without a space. Every dump gets an internal error.
- **Cause:** `qualifyQuery` inserts the schema without a space.
- **Fix:** `applyReplacements` separates each inserted text from a preceding keyword or name.
- **Tests:** `TestExportedViewsIgnoreLaterColumns` and `TestDumpKeepsTheMeaningOfDefinitions`.
