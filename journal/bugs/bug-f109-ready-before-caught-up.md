# F109: a restarted node reported ready with its backlog unexecuted

**Found by** the `storage` tester.

**Symptom.** `/readyz` was 200 after 1 s, with 19 of 20 long updates still to replay.

**Cause.** 500 ms without a finished transaction counted as a wait for another region.

**Fix.** That time does not count while a transaction below the target runs a job or slices, or waits for a slot. The node keeps such a target until it has reached it, and then takes
another. It is ready once a target takes under 1 s, or no less than the one before: while long transactions keep arriving, every replica is that far behind.

**Tests.** `TestNodeIsNotCaughtUpWhileItExecutesLongTransactions` and `TestNodeCatchesUpWhileLongTransactionsKeepArriving`.

**Waits for peers and checkpoints** still counted as waits for another region. The peers may need this node's snapshot first, so the timeout still lets it serve other nodes. Clients now wait until
the backlog has finished, or is no longer than that of a replica which is ready or waits for another region. The test is the simulation's `TestRestartedNodeIsNotReadyWhileItLacksInputs`.

**Cost.** A node with such a backlog is ready later.
