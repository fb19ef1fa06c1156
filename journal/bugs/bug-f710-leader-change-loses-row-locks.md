# F710: a change of the log's leader loses the row locks

- **Status:** Fixed.
- **Found by** one CI run of `TestRowLocks`. The nodes' logs show that the leader of `eu` handed over at that moment, with a quorum round trip of 604 ms.
- **Symptom:** A block that had locked its row got 40001. Four clients that increment one row during two forced handovers met it in one of three runs.
- **Cause:** The new leader began with an empty table. Holders repeated their requests only every 250 ms, so a waiter could come first. The commits of earlier holders
  were lost as well. The manual admitted this for faults, but load alone causes handovers.
- **Fix:** A new leader recalls the requests of all nodes of its region, restores the locks that were held, and only then grants others. Each node also reports its last
  released commit, and refuses the grants of any other leader. A node that is silent for 1.5 s is omitted. A waiter now counts unanswered repetitions instead of
  time, so a stall of its own process does not make it continue without the lock. Three runs with the same handovers had no 40001.
- **Cost:** If a node of the region is down, locks wait 1.5 s after a change of leader.
- **Rejected:** A fixed grace period delays every handover, and is too short for exactly the slow node that causes one.
- **Tests:** `TestLockSurvivesLeaderChanges` and the others in `rowlock/service_test.go`.
