# F090: one node's snapshot stalled large writes in all zones

**Found by** the `storage` tester.

**Symptom.** While a wiped or slow node caught up, each write that read 40 MB from two nodes waited 20 s, and got 40003.

**Cause.** Inputs that were retained only for that node counted toward the 64 MiB at which further large inputs wait.

**Fix.** Inputs whose result two zones have checkpointed postpone nothing. They are kept up to the 256 MiB that already applied to a lagging node.
Dropping them at 64 MiB was rejected, because a zone that is one checkpoint behind would then need a snapshot.

**Test.** `TestNodeThatTakesASnapshotPostponesNoLargeInputs`.

**Cost.** Up to 256 MiB of large inputs for a lagging replica, which the row cache yields. One that falls further behind takes a snapshot, where it used to slow the others.
