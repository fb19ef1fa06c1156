# Undecided erasures delayed or blocked `purged_at`

**Found by** the `deferred-erasures` tester. It came with the fix of F011 for deferred calls. No value was lost or leaked.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| Deciding 24,000 undecided erasures kept an unrelated one from `purged_at` for over 305 s | Each decision scanned all earlier pending erasures | The gateway scans once for each `mark_purged` | `TestPurgeReportDecidesErasuresWithoutAScan` |
| An erasure stayed pending on a new backup with the deleted one's name | Backups were compared by name | It stores their IDs | `TestUndecidedErasureIgnoresANewBackupOfTheSameName` |
| After a rename of its table, `erase_reused_key` could not decide an erasure | Tables were compared by name | It compares their identities | `TestUncheckedErasureStaysPendingOnAnUndecidedBackup` |

**Cost:** none. The work is still quadratic, with one scan for up to 256 decisions.

## Gaps that the `identity` tester found

- An erasure could not be decided once its table was dropped and created again. Tables that were dropped under the decision's name now count. Test: `TestErasureInARecreatedTableDecidesAnUndecidedOne`.
