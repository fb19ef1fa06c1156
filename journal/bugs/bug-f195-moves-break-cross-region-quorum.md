# F195: moves in two regions cost `world` its quorum

- **Status:** Fixed.
- **Found by** the `membership` tester.
- **Symptom:** With br cut off, one replacement each in eu and us stopped `world` and global writes until the heal.
- **Cause:** A change checked only the two regional replicas. Four of nine voters remained, and new voters catch up only from a quorum.
- **Fix:** After reserving its nodes, a change counts the complete and unreserved voters of both cross-region logs. It waits unless they are a quorum.
- **First version:** A region that reached no quorum could still move its voter. The `scrubs` tester showed that two which do so while a third is down have no quorum until that one returns. Five of nine voters are then empty or away, and may have been the only ones with a commit.
  A cut-off region cannot tell whether another has moved a voter, so now none moves a running one. A stopped node's voter has already failed, and still moves, since the region needs its other replicas.
- **Tests:** `membership.TestMoveKeepsTheCrossRegionQuorum` and `membership.TestPartitionedRegionMovesItsReplicas`.
- **Cost:** One wide-area exchange for each change, or 3 s if a voter is unreachable. In a cut-off region, a running voter stays on its node until the heal.
