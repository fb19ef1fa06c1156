# F1393: a successor that was restored without rows cannot erase only its own holder

- **Status:** Fixed.
- **Found by** the second tester of the fixes to the change feed.
- **Symptom:** `'current'` got 55000, which said that the old backup had a holder from after the take-over. The fix of F1180 exposed it.
- **Cause:** A restore that imports no homed row recorded the position of a global write, which has no time. So no insertion was known to follow it.
- **Fix:** Such a restore records the time of its end.
- **Cost:** None.
- **Test:** `TestSuccessorWithoutRowsSparesAnArchivedHolder`.
