# F130: five false errors (partly fixed)

- **Found by** the `leads` tester.
- **Symptom:** A personal UUID that ends in 1 got 42501 beside ID 1. A `COPY` of over 60 s got 72000, as did a short transaction during a rolling restart. Two overlapping backups both failed. In a cut, a `stale` read got 55P03 after an erasure or a restart.
- **Cause:** The zeros of the UUID counted as entropy, but not in the comparison. A `COPY` in a block runs on its snapshot.
- **Regression:** The first fix kept the zeros of any 32 letters and digits. The `expressions` tester found that a number padded to that length then went abroad.
- **Fix:** A UUID that holds only a counter matches no shared value of under eight characters, and a match has no more entropy than the shared value has characters.
- **Test:** `TestPaddingZerosDoNotMakeARepetition`, and the expected failure `F130` in `knownissues`.

## 72000 (partly fixed)

- **Cause:** a `COPY` in a block took its snapshot after 16,384 rows. A restarted node has only the newest versions, and an open transaction asked no other.
- **Fix:** a `COPY` that is the first query of its block takes the snapshot after its last row. An open transaction asks the other zones.
- **Test:** `TestCopyThatStartsABlockTakesItsSnapshotAfterTheLastRow` and `TestOpenSnapshotSurvivesTheRestartOfAnotherNode`.
- **Cost:** such a `COPY` reports a violated constraint only after its last row.
- **After another query:** rows that arrive after the expiry move the block to a new snapshot, if all its calls have the same results there. That runs them again every 60 s. The test is `TestSlowCopyRenewsItsSnapshotIfEarlierResultsHold`. Accepting the rows without running them was rejected: `COPY` would report a success that nothing has checked.
- **After a savepoint, a lock or DDL:** the block now moves as it does after a wait for a row lock, which restores all three. The same test covers them.
- **Remains:** a block that cannot run again, as after an erasure or a `global` write, or one with DDL after another session's DDL, and a snapshot that expires while a batch of rows runs.

## Overlapping backups (fixed)

- **Cause:** each started its exports on all nodes at once, and could win only some. A node also forgot a finished job when the next one started.
- **Fix:** the first node decides before the others are asked, and a job keeps its result for its lease. That costs two more round trips.
- **Test:** `TestBackupThatTheFirstNodeRefusesOccupiesNoOtherNode` and `TestFinishedJobKeepsItsResultAfterAnotherHasStarted`. Six races on a real cluster did not show the bug, so the causes come from the code.

## A stale read in a cut (partly fixed)

- **Cause:** a restarted node lacks the versions at the cut-off home's position, and an erasure removes its values from them. The read then took a newer snapshot, which needs that home.
- **Fix:** it first asks the other zones for those versions. If no zone has them, no right answer exists: NULL in place of an erased value would show part of a later transaction.
- **Test:** `TestStaleReadInACutUsesTheVersionsOfAnotherZoneAfterARestart`.
- **Remains:** a read of the erased value itself, together with rows of the cut-off home, gets 72000. The second expected failure `F130` shows that. No case restarts all zones.
