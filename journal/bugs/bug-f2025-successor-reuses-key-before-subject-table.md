# F2025: a successor that reuses a key before its table is a subject table destroys the earlier holder's archived values

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to backups.
- **Symptom:** After the restored time, the earlier cluster gave riders their first personal column, and Alice a name. The successor deleted her, gave her key to Dave, and added the column. His erasure destroyed her archived name without 55000.
- **Cause:** The successor's table recorded no holders at the reuse, and the take-over had registered only the rows that were written before the abandoned column (F1982).
- **Fix:** If the cluster lacks the generation of a table's holders, a take-over or a recovery registers a holder for each of its keys that has an abandoned value.
- **Cost:** No byte tells whether such a key was reused. So each of those subjects' erasures gets 55000 until the earlier continuous backup is deleted.
- **Test:** `TestSuccessorAsksAboutAnAbandonedHolderThatPrecedesItsSubjectTable`.
