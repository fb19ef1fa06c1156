# F1129: a resumed initial copy loads the whole table

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** To send a step of 10 rows again, a gateway with `memory_mib` 256 grew to 1,370 MiB, since the table had gained 800 MiB.
- **Cause:** `reconstructRows` collected all current rows of the step's range, and then undid the later changes.
- **Fix:** It reads the changes first, and scans in parts that each have their own snapshot, so it keeps only the key of a later row. Those keys have a bound of 32 MiB, beyond which the range is divided.
- **Cost:** Each 250,000 or so keys that changed in the range take another pass over the change log.
- **Test:** `TestReconstructionHoldsABoundedNumberOfKeys` for the bound, and `TestChangeFeedSlicesCopyExistingRows` for the rows. No test measures the memory of a process.
