# F818: after a switch of buckets, a young snapshot gets 72000 for an updated personal value

- **Status:** Fixed. Deletions before the switch need cluster version 5.
- **Found by** the tester of growth.
- **Symptom:** A read-only transaction was 3 s old when it scanned a table in which one name had been updated since the switch. So a report or a dump can fail during every move.
- **Cause:** `readAcrossSwitch` takes any difference from the newest personal values for an erasure.
- **Fix:** The gateway asks the current owner for the row's version at the snapshot if the row has not moved, and else at the start of the switch's era. Only an erasure empties that version.
- **Second fix:** If a moved row had no personal value at the switch, its new owner kept no trace of an erasure of it, so the read still got 72000. It now lists the partitions that erasures reach during the move, and the gateway asks for that first.
- **Limit:** The list is in memory, and holds 65,536 partitions. Without it, as after a restart of the new owner, such a read gets 72000, like others after a restart.
- **Cost:** A read mode, and one more request for a moved row that the list names.
- **Test:** `TestGrowthGivesNoFalseAlarmAndKeepsOpenSnapshots`, and `TestSnapshotReadsRowsThatWereDeletedBeforeASwitch`. Both also read erased rows.
