# F109: a restarted node reported ready with its backlog unexecuted

**Found by** the `storage` tester.

**Symptom.** `/readyz` was 200 after 1 s, with 19 of 20 long updates still to replay.

**Cause.** 500 ms without a finished transaction counted as a wait for another region.

**Fix.** That time does not count while a transaction below the target runs a job or slices, or waits for a slot. The node keeps such a target until it has reached it, and then takes
another. It is ready once a target takes under 1 s, or no less than the one before: while long transactions keep arriving, every replica is that far behind.

**Tests.** `TestNodeIsNotCaughtUpWhileItExecutesLongTransactions` and `TestNodeCatchesUpWhileLongTransactionsKeepArriving`.

**Not covered.** A wait of over 500 ms for a peer's inputs or for a checkpoint still counts as one for another region. The peers may need this node as a snapshot source first.

**Cost.** A node with such a backlog is ready later.
