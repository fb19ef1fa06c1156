# F1360: a dump drops the parentheses of a view

- **Status:** Fixed.
- **Found by** the tester of the fixes to restores.
- **Symptom:** A restored view returned other rows, or the dump got 0A000 for `(a OR b) = ANY (...)`.
- **Cause:** That of [F1352](bug-f1352-dump-drops-parentheses-of-view.md), which has the fix.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`, view `parenthesized`.
