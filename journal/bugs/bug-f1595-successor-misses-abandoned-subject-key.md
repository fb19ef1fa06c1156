# F1595: a successor's erasure misses archived values whose subject key follows the restored time

- **Status:** Fixed for the archives that are written from cluster version 5. Such an erasure now has the limit of F942.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** During a continuous backup, a table got values and then its subject key. A successor was restored at an earlier time, and its erasure of the owner was acknowledged. A restore of the backup's end returned the values.
- **Cause:** `markUnboundOwners` took the links only from the live catalog, which lacks the abandoned declaration.
- **Fix:** The writer applies the same rule to the catalog at the end of each increment, and flags the owners' tables there. For a backup of an earlier epoch, an erasure also awaits the flagged tables.
- **Cost:** Those erasures stay pending until the backup is deleted, as they did in the earlier cluster. Each node reads the last increment of such a backup once.
- **Limit:** An archive that has ended below cluster version 5 has no flags. Its catalog can be rebuilt only by reading all its changes.
- **Test:** `TestSuccessorAwaitsTheChangesThatPrecedeAnAbandonedSubjectKey`.
