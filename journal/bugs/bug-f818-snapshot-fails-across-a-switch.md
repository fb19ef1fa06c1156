# F818: after a switch of buckets, a young snapshot gets 72000 for an updated personal value

- **Status:** Fixed for updates, and for deletions after the switch.
- **Found by** the tester of growth.
- **Symptom:** A read-only transaction was 3 s old when it scanned a table in which one name had been updated since the switch. So a report or a dump can fail during every move.
- **Cause:** `readAcrossSwitch` takes any difference from the newest personal values for an erasure.
- **Fix:** The gateway asks the current owner for the row's version at the snapshot if the row has not moved, and else at the start of the switch's era. Only an erasure empties that version.
- **Limit:** If a moved row had no personal value at the switch, its new owner keeps no trace of an erasure of it, so the read still gets 72000. A fix needs a request for the erased spans.
- **Test:** `TestGrowthGivesNoFalseAlarmAndKeepsOpenSnapshots`, which also reads erased rows. The expected failure `F818` shows what remains.
