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

**Expected failure.** `raftlog.TestKnownIssueF178` uses five voters, whose recovery puts no epoch into the term, like that of an earlier release.
