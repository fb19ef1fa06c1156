# A backup whose deletion raced an erasure stayed "being deleted"

- **Found by** the `archives` tester.
- **Symptom:** about one in 20 timed deletions ended only when the command was repeated.
- **Cause:** a ledger appeared after the deletion had listed the files, and later attempts skipped a directory without a header.
- **Fix:** they now remove such a directory's backup files. One that has only the start of a header is a new backup, and stays.
- **Test:** `TestDeletionRemovesFilesThatFollowedTheRemovalOfTheHeader`.
- **Cost:** one more listing for each attempt.
