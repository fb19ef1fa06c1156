# F1278: a dump or a salvage shows an appended column to the readers of a view

- **Status:** Fixed.
- **Found by** the tester of the fixes to stored definitions.
- **Symptom:** After the load, a view returned other rows or further fields.
- **Cause:** Both exported the original text.
- **Fix:** That of [F849](bug-f849-dumped-view-sees-later-columns.md) covers views as inputs. `salvage` uses it too, and reports a view that it cannot rewrite.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`, for the rewriting that both share.
