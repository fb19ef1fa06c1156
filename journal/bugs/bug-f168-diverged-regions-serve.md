# F168: two diverged regions kept serving

**Found by** the `histories` tester.

**Symptom.** All nodes of us got `rows/` and `personal/` from a copy of the cluster that had run separately. One write then stored 222 in eu and 111 in us, and `domicile status` said healthy.

**Cause.** A checkpoint named its next batch only by its sequence. The status ignored differing digests.

**Fix.** A starting node has its region's log compare the seal of its last batch too. Until a replica that has followed a leader confirms that, it neither serves nor takes a snapshot,
and on a mismatch it exits. The status reports diverged homes. With two regions that diverge for another reason, no majority says which is wrong, so both still serve.

The first version also replayed nothing until then. A node that restarts without a quorum would not have purged its erasures.

**Tests.** `TestNodeStopsOnACheckpointFromACopyOfTheCluster`, `TestNodeSubscribesOnlyAfterTheLogHasVerifiedItsCheckpoint`, `TestSummarizeListsEachKindOfProblem`.

**Cost.** One round trip at each start. A node catches up only once each partition of its region's log has had a leader.

**Expected failure.** `digestcheck.TestKnownIssueF168`. No known input makes real processes diverge.
