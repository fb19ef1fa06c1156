# After `recover`, a backup left the purge

- **Found by** the `operations` tester.
- **Symptom:** a restore returned a value whose erasure had `purged_at`.
- **Cause:** the registration was among the lost commits.
- **Fix:** a backup's header has the cluster ID. Nodes scan the directory, and register again any backup of their cluster that the operator has not forced out. Backups of earlier releases have no such ID.
- **Test:** `TestBackupStaysUnderThePurgeAfterRecover`.
- **Cost:** each node reads the header of every backup once more in each pass of the purge.

## Sequences reused the backup's keys

- **Fix:** each node that accepts the loss advances the sequences past the newest readable backup, and reserves no values until then. Test: `TestSequenceSkipsTheValuesOfABackupAfterRecover`.
- **Cost:** `nextval` waits while the node reads that backup, and gets 55R01 while the directory of a registered one is unreachable.
- **Limits:** the duty is only in memory, so a node that restarts or joins in those seconds does not wait. A key that the application chooses again is a [reused key](bug-f015-reused-key.md).

## Finds of the `archives` tester

- **Open, not attempted:** if the directory is absent during a `recover` that loses the only registration, erasures get `purged_at` and never reach that backup. `repairRegistry` takes the failed listing for an empty one. Withholding the acknowledgement would block every cluster before its first backup, which creates the directory.
- **Open:** under the default timeout, a `nextval` that waits for the directory gets 57014, not 55R01.
