# F1232: each schema change after the restored time costs a pass over all pairs of sequences

- **Status:** Fixed.
- **Found by** the tester of the fixes to backups.
- **Symptom:** With 400 tables and 300 later truncations, a restore took 14 to 29 s instead of 1 s.
- **Cause:** `boundReader` loaded the whole catalog before each schema change, and matched every pair of sequences.
- **Fix:** `catalog.SequenceTracker` decodes only the changed rows, and returns the sequences that they affect. The others keep their state, so a later visit has their bounds.
- **Limits:** A staged schema change still loads the whole catalog.
- **Test:** `TestSequenceTrackerVisitsOnlyTheChangedSequences`, and `TestRestoreSkipsTheValuesThatALaterResetHides` for the bounds.
