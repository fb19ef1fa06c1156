# F100: an isolated node of a zone with several nodes kept erased values (partly fixed)

- **Found by** the `known` tester.
- **Symptom:** After three purge deadlines, the running node with the log replica stored 20 of 20 erased values.
- **Cause:** It had no proof that a value of another node's row was dead.
- **Fix:** Each node reports the references that it writes to its zone's log replicas, every 50 ms and after each erasure. A series without a gap proves a value dead.
- **Rejected:** Reporting only the erased references, because two subjects can share one. Dropping the sections that the other two logs have, because all three would.
- **Follow-up:** The reports were only in memory, and ended at the oldest pending transaction. They are now appended to a file every 100 ms, and end there only in the buckets of pending transactions.
- **Remains:** The reports are bounded, and start again after a gap. A node that restarts in isolation cannot replay an erasure that needs another node's inputs, so it keeps the values unless it had checkpointed that erasure.
  The expected failure shows this: with a checkpoint before the restart, or one transaction for each subject, it passes.
- **Tests:** `TestIsolatedNodePurgesTheValuesOfOtherNodesRows`, `TestWriteHistoryProvesAValueDeadOnlyIfItIsComplete`, `TestWriteReportsCoverOnlyTransactionsWhoseWritesTheyList`, and the expected failure `F100`.
- **Cost:** In a zone of several nodes, each write of a personal row sends its key and references to each log replica of the zone, which keeps them in up to 2% of its memory, and in a file of up to twice that size. Throughput was not measured.
