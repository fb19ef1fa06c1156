# F945: a deadlock of a row lock and an advisory lock is not detected

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of admitted limits.
- **Symptom:** Two blocks that took them in opposite orders waited until `statement_timeout`. PostgreSQL gives 40P01.
- **Cause:** The packages `rowlock` and `advisorylock` each have their own graph of waits.
- **Fix:** The graph in home `world` also gets the waits for rows, since a cycle can span regions. Each chain of such waits in a cycle starts at a holder of an advisory lock, and ends at a waiter for one. So only the former records its wait, for the ends of its chains, which the leader of the row locks reports. The latter records that its row locks belong to its session.
- **Cost:** A wait of over 1 s writes to `world` every 2 s if its session holds a lock of the other kind.
- **Test:** `TestDeadlockOfRowAndAdvisoryLocks`.
