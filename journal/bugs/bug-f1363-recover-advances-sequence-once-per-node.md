# F1363: every node skips the lost sequence values again after a recovery

- **Status:** Fixed.
- **Found by** the tester of the fixes to restores.
- **Symptom:** Sequences at 40% of their range were exhausted after `recover`. No value repeated.
- **Cause:** Each node read the counter, and reserved the difference in a second transaction. All did so at once.
- **Fix:** One transaction raises the counter to a minimum, with a routine that version 4 has too.
- **Cost:** None.
- **Test:** `TestRecoverKeepsTheResetsThatTheClusterHas`. It needs the race of the nodes to fail.
