# F801: after a conflict, a loop that ends on a guard runs until 53200 or 57014

- **Status:** Open.
- **Found by** the tester of the write and read paths.
- **Symptom:** A routine repeated a guarded `UPDATE` of one row until it found none. With concurrent calls, most took 5 to 10 s and failed, as did later calls for other rows. `74db538` is not affected.
- **Cause:** `coverBranches` runs the transaction with every guard true, so the loop has no end. That trial has no step limit, and its memory is charged to the call. The hint that starts it lasts for 512 attempts.
- **Possible fix:** Limit each trial to a few times the steps of the dry run, and release its memory at its end.
- **Test:** The expected failure `F801`.
