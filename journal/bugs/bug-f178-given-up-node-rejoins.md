# F178: a given-up node that returned late deleted the only copy of acknowledged values

**Found by** the `recovery` tester.

**Symptom.** `recover` continued without eu-a, which started on its old disk after `log_retention_s`. It rejoined, and the value that only it had was then in no file.

**Cause.** A fork showed only in entries that both sides still held. Snapshots of the log and of the rows were accepted unchecked.

**Fix.** A log's snapshot lists its *outages*: the seal times that it skipped between two leaders, or filled from a mirror without personal values. A replica whose last committed batch
lies in one refuses the snapshot and stops. So does a node whose [checkpoint](bug-f168-diverged-regions-serve.md) ends in one, even if it has no log replica, or was only cut off. Until it has followed a leader,
a replica purges no personal section on the word of other zones. A fork in entries that the returning replica has truncated is found by their terms.

A marker entry written by `recover` was rejected: it needs a durable extra step, and misses forks without an operator.

**Follow-up.** A replica that did not know its last entries to be committed still discarded them. In a group of three, a recovery now puts an epoch and the given-up voter into the high bits of the term. That voter then
treats all its entries as committed, except those that a leader from before the recovery has replaced. A snapshot does not show that exception, so the node may stop although it has no commit.
The tests are `TestGivenUpReplicaKeepsTheEntriesThatMayHaveCommitted` and `TestGivenUpReplicaRefusesASnapshotThatLacksItsLastBatch`.

**Tests.** `TestGivenUpReplicaRefusesASnapshot`, `TestReplicaStopsAtAForkThatItHasTruncated`, `TestRunningNodeTakesNoSnapshotBeforeTheLogHasVerifiedItsRows`.

**Cost.** Up to 4 KiB in each log's snapshot, in log format 3.

**Not covered.** A recovery that an earlier release ran and truncated; commits within 1 s of the recovered log's next seal, which takes clocks that were ahead; and entries that the node
did not know to be committed, in a cross-region log or after a second recovery. A log keeps 256 outages, and evicts short old ones.
A node without a log replica that kept running, and returns within the retention, is stopped only by its digests, as diverged.

**Outcome.** [Region generations](../region-generations.md) stop an abandoned node before it exchanges any message, whichever log has the commit. The tests are
`TestRecoverExcludesTheDiskOfASilentNode`, `TestNodeOnAnAbandonedDiskExits` and those in `clusterid/generation_test.go`.

A recovery that an earlier release ran has no generation. The checks above stay for it, with the term bits of `74db538`. They miss only the entries that the node
did not know to be committed, in a cross-region log or after a recovery by `bd2cc5f`. Such a recovery only added 2 to the term, as two elections do. So every file and message
equals that of a replica whose last entries never committed, which Raft must discard, and no rule can separate the two.

Two rules that stop too many nodes were rejected. Stopping at any replaced entry would stop deposed leaders after every upgrade that follows a kill, possibly in two zones. Deriving a generation from the term bits
would stop the nodes whose own groups were not recovered. The earlier command stated the time after which commits are lost, and that the node must start on an empty disk, before it changed anything. `domicile salvage` reads such a disk.
