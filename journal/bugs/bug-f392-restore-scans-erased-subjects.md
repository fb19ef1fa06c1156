# F392: a restore scanned every subject that had been erased since the backup

- **Found by** the `takeovers` tester, without any fault. The fix of F365 caused it, so no release had it.
- **Symptom:** after 20,000 erasures, with 10 child tables, a restore into several nodes per zone took 65 s instead of 3 s.
- **Cause:** the search for copies made one serial, often remote read for each erased subject and table. That included the subjects whose values the import had omitted, which nothing can have copied.
- **Fix:** the node that imports keeps a hash of the key of each row that it omits the values of, and the search skips those rows.
- **Test:** `TestRestoreDoesNotScanSubjectsErasedBeforeItsImport` counts the read messages of a restore and of a take-over.
- **Cost:** the hashes stay in memory until that node restarts. A later take-over on a node without them still scans every erased subject.
