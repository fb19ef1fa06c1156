# F168: two diverged regions kept serving

**Found by** the `histories` tester.

**Symptom.** All nodes of us got `rows/` and `personal/` from a copy of the cluster that had run separately. One write then stored 222 in eu and 111 in us, and `domicile status` said healthy.

**Cause.** A checkpoint named its next batch only by its sequence. The status ignored differing digests.

**Fix.** A starting node has its region's log compare the seal of its last batch too. Until a replica that has followed a leader confirms that, it neither serves nor takes a snapshot,
and on a mismatch it exits. The status reports diverged homes. With two regions that diverge for another reason, no majority says which is wrong, so both still serve.

The first version also replayed nothing until then. A node that restarts without a quorum would not have purged its erasures.

**Tests.** `TestNodeStopsOnACheckpointFromACopyOfTheCluster`, `TestNodeSubscribesOnlyAfterTheLogHasVerifiedItsCheckpoint`, `TestSummarizeListsEachKindOfProblem`.

**Cost.** One round trip at each start. A node catches up only once each partition of its region's log has had a leader.

**Second fix.** Without a majority, a region now refuses the differing homes other than its own. The result of each round travels in the next round's requests, so it needs no new message.
The refusal is not permanent: of three regions one may only lag, and the correct region must serve again once that one agrees with it. Checkpoints store it, because a region that restarts
alone cannot compare. `TestTwoDivergedRegionsStopServingEachOthersHomes` rewrites a row in the checkpoints of one region, with valid checksums.

**What no fix can remove.** Two copies cannot vote, so the home's own region may be the wrong one. And a comparison before each answer would put a wide-area round trip into every read, so
about 10 s pass before the refusal.
