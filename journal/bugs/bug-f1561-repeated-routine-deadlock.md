# F1561: a cycle of row and advisory locks through a repeated statement is not detected

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the fixes to locks and sessions.
- **Symptom:** A routine took its block's first row lock, ran again at a later snapshot, and waited for an advisory lock whose holder then requested the row. Both waited until their timeouts.
- **Cause:** The wait named the owner of the block's row locks only if a finished statement had kept one.
- **Fix:** It names the owner as soon as the block has requested a row lock.
- **Cost:** A wait over 1 s also writes to `world` if the block has released all its row locks.
- **Test:** `TestDeadlockOfARepeatedRoutine`.
