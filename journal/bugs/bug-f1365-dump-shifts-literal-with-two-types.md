# F1365: a dump shifts a time literal that is bound with two types

- **Status:** Fixed.
- **Found by** the tester of the fixes to restores.
- **Symptom:** Outside UTC, a restored view with `'2024-01-01' BETWEEN date_column AND timestamptz_column` returned other rows. That was a regression of the fix of F852.
- **Cause:** The planner reported only the first type of each literal.
- **Fix:** It reports all. The dump writes such a literal as the local time with its offset, and gets 0A000 unless each of the types reads the same value from that.
- **Tests:** `TestDumpKeepsTheMeaningOfDefinitions`, view `two_types`, and `TestDumpRefusesWhatItCannotReproduce`.
