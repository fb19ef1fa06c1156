# F085: the history of global tables had no bound in bytes

**Found by** the `stress` tester.

**Symptom.** Updating one global row of 1 MB took every node past three times its `memory_mib`. During a cut any rate of writes sufficed.

**Cause.** Every era stayed for 60 s, and for as long as a home had not left it. Each checkpoint encodes all of them.

**Fix.** The history counts the bytes that its eras supersede. Above half of a bound, eras that no transaction needs are dropped after 1 s. The others cannot be, because
a cut-off region's log will be replayed in them, so at the bound gateways refuse clients' global transactions with 53200. The deletion of dropped tables no longer waits for an era that is gone.

**Tests.** `TestErasAreDroppedEarlyOnlyIfTheyAreLargeAndNoHomeNeedsThem` and `TestHistoryOfGlobalTablesIsBoundedDuringACut`.

**Follow-up.** The `stalls` tester reached 969 MiB with `memory_mib` 512 by updating every 50th row: each such change copies a B-tree leaf, which was not counted.
A change now also counts the rows between it and the previous one, up to a leaf. `TestSupersededBytesTrackTheHeapAtAnyDistanceBetweenChanges` compares the estimate with the heap.
It counts copied inner nodes in the same way. Without them the heap was up to 1.7 times the estimate, for changes thousands of rows apart.
That workload now gets 53200 after 13 updates of 2,000 rows instead of 229, at 256 MiB.

**A node that lags.** One that had missed 800 MB of such updates used 847 MiB after a restart, and 2,737 MiB after a pause. Pausing its subscription changed nothing, because the records are short and arrived in one message.
It now queues them. While it is behind its own home, it replays one only if the history is below its bound, or no home has left the oldest era for 2 s. That also needed homes to advance to the end of each known era:
they had waited for the era of their newest batch. `TestNodeBehindLargeGlobalWritesStaysWithinMemory` peaks at 375 to 426 MiB.

**Slow homes.** The `skew` tester saw a node that returned behind 1 GB of updates peak at 923 to 1,522 MiB of 512, mostly with several partitions. After one timeout of 2 s, `tryAdmitEra` admitted the whole queue.
Short writes to the homes never showed that, since their replay takes less than 2 s. With 12 s of long transactions in the backlog, the node peaked at 971 MiB. Each timeout now admits an eighth of the bound, and nothing while the
slowest home gains on the clock: 391 MiB. One batch for each timeout was rejected, since a cut can leave thousands of small ones. The tests are the third case of the test above,
and `TestGlobalReplayExceedsItsBoundOnlyInStepsAndForStalledHomes`.

**Long transactions.** One that runs in the oldest era finishes without a later one, so no step is taken meanwhile (`TestGlobalReplayWaitsForALongTransactionOfTheOldestEra`).

**Not covered.** While a home's log stalls, or its transactions wait for another node, the history of such a node still grows by those steps. The node cannot tell that from a cut, in which it needs the later eras.

**Cost.** In a long cut, DDL and global writes stop after 64 MiB of superseded rows or 15,000 small writes with the smallest memory, and proportionally later with more.

**Expected failure.** `executor.TestKnownIssueF085` stalls the homes for 24 simulated seconds: 144 MiB with a bound of 64 MiB.
