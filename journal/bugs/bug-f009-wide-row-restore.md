# One wide row made a backup unrestorable

- **Found by** the `operator` tester.
- **Symptom:** the restore got 54000 for a row with 80 MiB of personal values.
- **Cause:** it put a whole row in one record, while clients can fill a row column by column.
- **Fix:** a row above 4 MiB is written in parts. Each merges its fields into the row, so a delayed duplicate of one part cannot undo another.
- **Test:** `TestRestoreOfARowThatExceedsARecord`.
- **Cost:** the parts of a row are written one after another.
