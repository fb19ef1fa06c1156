# F1433: a dump fails for a quoted table name without a space

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A view has `FROM"riders"`, without a space. Every dump gets an internal error.
- **Cause:** `qualifyQuery` inserts the schema without a space.
- **Test:** None yet. The tester repeated it on real processes, and its control held.
