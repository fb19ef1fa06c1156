# F1630: the sweep after DROP COLUMN ignored the size of personal values

- **Status:** Fixed. No release had it.
- **Found by** the tester of the fixes to schema work and deferred calls.
- **Symptom:** With 3,000 rows that also had a personal value of 300 KiB, all three nodes reached 4 to 5 times `memory_mib`, and a write to another table took 9.8 s.
- **Cause:** The sweep of F1441 counted a row's key and references toward the 1 MiB of a step. But a step rewrites the row's remaining values too, and is exempt from the limit on the values of a record.
- **Fix:** The scan reads the personal values and counts them. A step ends at 128 KiB, and a row above 16 KiB is left to the pass. The sweep runs only from cluster version 5.
- **Tried:** Counting the values toward steps of 1 MiB still reached 1,288 MiB with `memory_mib` 512. With the smaller limits the peak was 756 MiB, and 791 MiB for 80,000 values of 8 KiB (813 MiB without any sweep).
- **Cost:** The three scans read the values, and rows above 16 KiB are cleared at the speed of the pass.
- **Tests:** `TestSweepStepCountsPersonalValues`, `TestSweepOmitsLargeRows`.
