# F907: `salvage` exports no row from intact table files without a manifest and a log

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** Exit 0 with the schema and 0 of 1,000 rows.
- **Cause:** One fallback source replays the logs from an empty state. Without any batch it had no gap, so it was certain that every row was absent, and won over the table files.
- **Fix:** The checkpoint states and the row positions in the table files extend the end of each log. The missing batches are then a gap, which puts that source in doubt and is reported.
- **Test:** `TestSalvageCombinesCheckpointsThatAreAllDamaged`.
