# F1230: `recover` advances a sequence past values that its own reset has undone

- **Status:** Fixed.
- **Found by** the tester of the fixes to backups.
- **Symptom:** A sequence that had been restarted at its `MAXVALUE` gave 2200H after a recovery that lost nothing. So did one that was restored to a time before a mistaken `setval` to its limit.
- **Cause:** Since the fix of [F833](bug-f833-setval-hides-sequence-values.md), every state after the start of the newest backup counted as later than the cluster.
- **Fix:** After a recovery, a reset counts only if the cluster has not replaced it. For the same counter, the generation decides. For another counter, the catalog's version is compared with that of the cluster's last change of the sequence or its table. A reset that leaves no region a value counts only with its reservations. If bounds still exhaust a sequence, the command or the node names it.
- **Second fix:** That rule made a restore repeat the keys of a load up to the limit, whose `setval` was no mistake. After such a reset the restore now reads the columns that draw from the sequence, and skips their values that follow the restored state. That costs a second pass over those tables and the increments.
- **Third fix:** DDL on the sequence or its table, between the recovery and the advance, reused the versions of the lost commits, and so hid a lost `RESTART`. From cluster version 5 on, a sequence stores the version of its last restart, which decides.
- **Limits:** Such DDL still hides it for a sequence that the lost commits dropped and created again, or that was last restarted before version 5. The `RESTART` of a failed migration may count as lost. Reservations count although their draws have failed, so a `nextval` during the mistaken `setval` may still exhaust the restored sequence.
- **Test:** `TestRecoverKeepsTheResetsThatTheClusterHas`, `TestRecoverSkipsALostRestartAfterFurtherDDL`, `TestRestoreSkipsTheValuesThatALaterResetHides`, `TestRestoreNamesTheSequencesThatLaterDrawsExhaust`, `TestRestoreSkipsTheKeysThatWereLoadedUpToTheLimitOfASequence`.
