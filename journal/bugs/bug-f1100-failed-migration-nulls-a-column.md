# F1100: a failed migration sets the column that it would have dropped to NULL

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** After `ALTER TABLE t DROP credit, ALTER code TYPE int ...` failed, the rows of its finished steps had NULL in `credit`, which had been added with a constant default.
- **Cause:** A step that appends a field pads a short row first. It took the defaults from the staged definition, which lacks the dropped column.
- **Fix:** From cluster version 5 on, a step first pads the row with the definition that remains if the change is discarded.
- **Test:** `TestDiscardedChangeKeepsTheDefaultOfADroppedColumn`.
