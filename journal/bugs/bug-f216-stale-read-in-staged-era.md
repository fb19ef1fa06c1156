# F216: stale reads of a home that was cut during a migration timed out

- **Found by:** the `ledgers` tester.
- **Symptom:** After the majority had published the migration, a `stale` read of that home took 10 s and got 57014.
- **Cause:** The home's frontier held the snapshot in the era in which the table was locked. The wait for the change ended at once, and the read started again.
- **Fix:** The snapshot moves to the era before the change was staged. Ignoring the lock could show the migration's rows without its DDL. A home that is current still makes the read wait, since the start of a long migration may be too old to read.
- **Test:** `TestStaleReadOfAHomeThatWasCutDuringAMigration`.
- **Cost:** Such a read is older by the time from the staging to the cut, and so expires sooner.
