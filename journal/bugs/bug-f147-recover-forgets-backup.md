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
- **Limits:** a file keeps the duty across a restart, but a node that joins in those seconds does not wait. Without any registration, none waits for an absent directory. A key that the application chooses again is a [reused key](bug-f015-reused-key.md).

## Finds of the `archives` tester

- **Fixed:** if the directory was absent during a `recover` that lost the only registration, erasures got `purged_at` and never reached that backup. They now wait for a scan. Before the first backup, a marker of each node shows that the directory is mounted. Test: `TestErasureWaitsForTheBackupDirectoryAfterRecover`.
- **Cost:** nodes create the directory at their start. If it is lost or was never writable, erasures after `recover` get 40003 until a backup is taken. A marker that a node wrote into an empty mount point defeats the check.
- **Open:** under the default timeout, a `nextval` that waits for the directory gets 57014, not 55R01.

## A wait that ended with an outdated registry

- **Found by** `TestKeyThatRecoverHasLostIsReused`, which failed in 4 of 13 runs, and in none of 60 with the fix.
- **Cause:** `listOwnBackups` loaded an era, slept, and then compared it with the list of unverified backups. A repair during the sleep emptied that list, so the caller got a registry without the backup. The listing of its keys was skipped, and a waiting erasure could be acknowledged before that ledger had it.
- **Fix:** each caller takes the list before it loads the era. A node also enters the era of another node's repair before it empties its list.
- **Not checked:** the purge reads the era of its frontier, which may briefly precede the home era.

**Expected failure.** `F147` draws a key while the directory of the only backup is absent.

## Outcome with format 4

The sequence can still draw that key, but its row is a new [holder](../holder-rows.md), so an erasure asks and the backup loses nothing. Test: `TestKeyThatASequenceDrawsAgainAfterRecoverHasANewHolder`.
