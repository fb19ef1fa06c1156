# F140: `recover` left half a transaction of `world`, and different `global` rows

**Found by** the `operations` tester.

**Symptom.** With two nodes in each zone, the nodes with the cross-region logs lost two disks while the third lagged. After `recover`, one UPDATE of
100 rows stayed applied to 51.

**Cause.** The other nodes had executed the lost batches. An executor names its next batch only by its sequence, so they kept those and skipped as many new
ones. The plan compared only the region's own log, and only with checkpoints.

**Fix.** Each virtual node reports how far it has executed every stream, and the plan compares that with every log that it continues. An executor
with lost commits is an obstacle that no flag overrides. An idle log advances too, so if the executors have taken only empty batches, the log
is padded with empty ones. Nodes without a log replica that do not answer are now listed as given up.

A check of the hash chain in executors was not built: they receive slices, whose hashes are not those of the batches.

**Tests.** `TestRecoverLeavesNoNodeBeyondTheLogOfWorld`, `TestPlanLeavesNoExecutorBeyondALog`, `TestPaddingTakesALogBeyondItsExecutors`.

**Cost.** Such a region needs a backup. [F178](bug-f178-given-up-node-rejoins.md) covers a given-up node that returns on its old disk.
