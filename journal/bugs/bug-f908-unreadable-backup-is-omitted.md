# F908: going back after a finalization silently reuses the keys of the newer backups

- **Status:** Fixed by a refusal. The values are not read.
- **Found by** the tester of the operator's tools.
- **Symptom:** The earlier release restored its backup and exited 0. A new rider got the ID of another person in a newer backup.
- **Cause:** A backup with an unreadable header has no lineage or time, so it was not selected. The nodes only logged every other error.
- **Fix:** Such backups are selected, and the nodes report what they cannot read. A backup of a later release, or an unreachable one, fails the restore before it changes anything, and the take-over. `--ignore-unreadable-backups` overrides that. Damage must not prevent a restore, so the nodes read around it, and the command warns. After a recovery, sequences wait for a registered backup that is unreachable.
- **Cost:** Going back from a later release takes the flag and `setval`.
- **Alternative:** No release can read the formats of a later one, so the values would need a copy in a fixed format. For a continuous backup, the writer would have to keep every sequence's state across its changes of node. Neither helps the release with cluster version 4, which stays silent.
- **Test:** `TestRestoreNamesTheNewerBackupsThatItCannotRead`.
