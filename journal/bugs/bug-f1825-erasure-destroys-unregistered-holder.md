# F1825: an erasure destroys an earlier holder's archived values without asking

- **Status:** Fixed from cluster version 5. For the values that precede the subject key, it came with the fix of F942.
- **Found by** the tester of the fixes to backups.
- **Symptom:** Riders had no personal column, and Alice's row preceded the subject key of cards. She was deleted, and Dave got her key. His erasure got no 55000, and a restore had NULL for her token.
- **Cause:** Nothing listed her: the backup had registered no holder of that table, and her row is older than its holder rows.
- **Fix:**
  - The rewrite registers each such owner of the values that precede the key.
  - While a continuous backup exists, the deletion of a subject without a holder row writes a row of its own. An erasure counts that holder, and so does a take-over.
  - A truncation or a replacement of the table deletes no single row. If the backup precedes the table's generation, the erasure then assumes such a holder for every key, and asks.
  - A continuous backup also registers the holders of a table that has lost its personal columns, which keeps its generation if it gets one again.
- **Rejected:** Registering the owners in the writer of changes. An erasure never waits for the archive, so it could precede the registration. Assuming the holder for every key would ask about each new subject.
- **Cost:** During a continuous backup, a deletion from a table that became a subject table after its creation reads one more row, and writes about 30 bytes if the subject is older. A tester's `DELETE` of 300,000 such rows took 7.4 s, against 1.4 s. After a truncation or a replacement, keys that are new get 55000 too.
- **Limit:** A deletion or a truncation before the finalization is not recorded.
- **Tests:** `TestErasureAsksAboutAHolderThatPrecedesItsSubjectTable`, `TestSuccessorAsksAboutAHolderThatPrecedesItsSubjectTable` and `TestErasureReachesTheChangesThatPrecedeASubjectKey`.
