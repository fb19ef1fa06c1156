# F852: time literals of a dump move to another zone

- **Status:** Fixed.
- **Found by** the tester of connectors.
- **Symptom:** Views, defaults and checks moved by the offset between the defining and the restoring session.
- **Cause:** The dump guessed from the text which literals depend on a zone, and assumed that the restore runs in UTC.
- **Fix:** The dump binds each definition with a literal that could depend on the zone, and writes those of type `timestamptz` with an offset. That replaces the refusal.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`.
