# F180: undecided erasures delay or block `purged_at`

**Found by** the `deferred-erasures` tester. It is open, and came with the fix of F011 for deferred calls. No value is lost or leaked.

| Symptom | Cause, in `sql/erasure_undecided.go` | Untried fix |
|---|---|---|
| Deciding 24,000 undecided erasures kept an unrelated one from `purged_at` for over 305 s | Each decision scans all earlier pending erasures | Scan once for each `mark_purged` |
| An erasure stays pending on a new backup that has the deleted one's name | Backups are compared by name | Store the backup's ID |
| After a rename of its table, `erase_reused_key` cannot decide an erasure | Tables are compared by name | Compare their identities |

That fix stays, because without it such a deferred erasure fails and leaves the live values.

**Test.** The expected failure `decideErasureAfterRename` shows the third.
