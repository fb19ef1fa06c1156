# A backup that a drill took keeps the values that production erased later

- **Found by** the `drills` tester, with no fault. `bd2cc5f` has it too.
- **Symptom:** production takes `first`. A drill restores it and takes `second` in the same directories. Production erases a subject, and gets `purged_at`. A restore of `second`
  returns the value. Production's successor adopts `second` and lists it as purged by this cluster, although its files keep the value.
- **Cause:** a cluster writes only to the ledgers of its registered backups, and a restore reads only the ledger of the restored one. A take-over adopts
  every backup of the lineage, and does not compare their ledgers.
- **Tried:** after a restore, also apply the ledger of each backup that an earlier cluster of its history restored (`applyAncestorErasures`, in the commit
  "backup: apply the ledgers of the backups that earlier clusters restored"). It erases by reference, so it spares a drill's new subject with a colliding key. The restore of `second` then returned NULL.
- **Why it failed:** it destroyed another subject's value, with no drill involved. A successor of `first` gave a row to subject 2 while its subject key was withdrawn, and took `second`.
  The next successor erased subject 1, which rightly reached that row only in `first`. A restore of `second` then lost the value, which it keeps without the change.
  The attempt also leaves the files of `second` unpurged, also after their adoption, and does nothing once `first` is deleted.
- **Not tried:** copying the entries to the ledger of `second`. They name keys, and a drill draws the same keys as production for other subjects. A fix needs entries that name
  references, and a record of which clusters have written to each ledger. Both change the backup format.
- **Test:** `restoreBackupOfDrill` and `adoptBackupOfDrill` in `internal/test/knownissues`.

## Outcome with format 4

Removed: its trigger needs the backup of a cluster that has not taken over, which is now refused. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
