# F2083: `recover` undoes a `RESTART` whose transaction also wrote rows

- **Status:** Fixed, except for a failed migration. It is a remainder of [F1230](bug-f1230-recover-exhausts-restarted-sequence.md).
- **Found by** the tester of that fix.
- **Symptom:** During a continuous backup, one transaction restarts a sequence and writes rows. After any recovery, about half of such sequences continue past their earlier counter, and give 2200H if that was at the limit. No value repeats, and `setval` repairs it.
- **Cause:** The staged catalog, which has the earlier counter, and the sequence's new row have versions with the same number. Their hashes then decided which was the later.
- **Fix:** A published sequence of a staged catalog counts with the stage's base version, which precedes every statement of the change. That is compared with the version of the cluster's last restart, as without a stage. It applies to restarts from cluster version 5 on, and changes no format.
- **Still open:** The `RESTART` of a failed migration counts as lost, since its staged counter is later than the cluster's sequence. The reader adds a counter's bounds before it knows the outcome of the stage. Deferring them until then was not tried.
- **Test:** `TestRecoverSkipsALostRestartAfterFurtherDDL`, and the expected failure `F2083` for the failed migration.
