# F143: the instruction of `recover` removed the last checkpoint of half the rows

**Found by** the `operations` tester.

**Symptom.** Two zones were lost while the log's node of the third was down. `recover` told the operator to move away the checkpoint of that zone's other node, and then
exited 0. No node had those rows any more.

**Cause.** The instruction assumed another checkpoint of the same buckets.

**Fix.** It is given only if a running replica has one that the recovered logs continue. Otherwise `recover` says to keep the files, and refuses. It also refuses
while all running replicas of some buckets wait for a snapshot.

The region cannot be revived in that state: one node's rows are seconds ahead of the other's, the batches between are lost, and a checkpoint has no earlier versions. Serving them would show halves of transactions.

**Test.** `TestRecoveryPlanLeavesNoExecutorBeyondALog`.
