# F195: moves in two regions cost `world` its quorum

- **Found by** the `membership` tester.
- **Symptom:** With br cut off, one replacement each in eu and us stopped `world` and global writes until the heal.
- **Cause:** A change checked only the two regional replicas. Four of nine voters remained, and new voters catch up only from a quorum.
- **Fix:** After reserving its nodes, a change counts the complete and unreserved voters of both cross-region logs. It waits if they have a quorum now and would lose it.
- **Remains:** A region that reaches no quorum may still move its voter, as the manual promises. The `scrubs` tester showed that two which do so while a third is down have no quorum until that one returns.
- **No safe fix:** Five of nine voters are then empty or away, and may have been the only ones with a commit. A cut-off region cannot tell whether another has moved a voter, so only refusing all such moves would prevent it.
- **Test:** `membership.TestMoveKeepsTheCrossRegionQuorum`.
- **Cost:** One wide-area exchange for each change, or 3 s if a voter is unreachable.
- **Expected failure:** `F195` replaces one node each in eu and us, which are cut off from each other while br is down. With one replacement, `world` commits after the heal.
