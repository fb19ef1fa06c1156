# F1595: a successor's erasure misses archived values whose subject key follows the restored time

- **Status:** Fixed.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** During a continuous backup, a table got values and then its subject key. A successor was restored at an earlier time, and its erasure of the owner was acknowledged. A restore of the backup's end returned the values.
- **Cause:** An erasure took the links only from the live catalog, which lacks the abandoned declaration.
- **Fix:** The writer applies the same rule to the catalog at the end of each increment, and flags the owners' tables there. For a backup of an earlier epoch, an erasure also awaits the flagged tables.
  The wait ends once the changes are encrypted again with those links (F942). A chain that began below cluster version 5 may lack the flags, so a node rebuilds its last catalog from all its changes, and stores them in a note.
- **Cost:** After a take-over or a recovery, all erasures wait for that one read of such a chain.
- **Test:** `TestSuccessorReachesTheChangesThatPrecedeAnAbandonedSubjectKey`, whose archive is of `a83b7af`, and `TestSuccessorFollowsAnAbandonedSubjectKeyOfAReplacingTable`.
