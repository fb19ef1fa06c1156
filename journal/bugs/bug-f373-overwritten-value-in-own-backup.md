# F373: the take-over misses an erased value in the successor's own backup

- **Found by** the `inheritance` tester.
- **Symptom:** A restored cluster takes a backup and overwrites a name. The earlier cluster erases that rider. After the take-over, the successor's backup still restores the name.
- **Cause:** The take-over records an erasure only for a live row that still has the erased reference.
- **Not attempted:** A fix must remove the old value, and spare the newer one in the successor's later backups. See also [F347](bug-f347-backup-of-a-drill.md).
- **Test:** the expected failure `takeOverAfterOverwritingBackedUpValue`.

## Outcome with format 4

Removed: its trigger needs the backup of a cluster that has not taken over, which is now refused. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
