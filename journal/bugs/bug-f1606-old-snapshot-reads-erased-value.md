# F1606: a transaction that is open across a switch reads an erased value

- **Status:** Fixed. It was a regression of the fix of F818, in no release.
- **Found by** the tester of the fixes to growth, status and deferred calls.
- **Symptom:** A subject was erased after the switch, and its row got a new value. Once the new owner had collected the earlier versions, under load or by a restart, an older snapshot returned the erased value.
- **Cause:** `checkUnerased` took the position of the row, which a remote reply omits. So every newer version counted as one from before the switch, and its value as proof that no erasure had happened.
- **Fix:** It takes the position of the page.
- **Test:** `TestGrowthGivesNoFalseAlarmAndKeepsOpenSnapshots`.
