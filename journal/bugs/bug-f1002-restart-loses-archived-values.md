# F1002: the restart of one node loses values that two zones still have

- **Status:** Fixed.
- **Found by** the tester of erasures.
- **Symptom:** A node restarted between two increments. The values that it had written since the last one, and that were overwritten soon after, were archived as lost.
- **Cause:** The reader preferred a node with values only when it chose its sources. It kept one whose later pages said that they lacked them.
- **Fix:** Such a page fails its source, and the reader chooses again. If only nodes without the values answer, it waits for up to 20 s for a silent or lagging one. With F750's fix, a restarted node usually has them too.
- **Cost:** The archive lags by those 20 s if one zone is down and the others have lost values.
- **Test:** `TestReaderLeavesASourceThatLosesItsValues`.
