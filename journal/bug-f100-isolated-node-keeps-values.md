# F100: an isolated node of a zone with several nodes kept erased values (partly fixed)

- **Found by** the `known` tester.
- **Symptom:** After three purge deadlines, the running node with the log replica stored 20 of 20 erased values.
- **Cause:** It had no proof that a value of another node's row was dead.
- **Fix:** Each node reports the references that it writes to its zone's log replicas, every 50 ms and after each erasure. A series without a gap proves a value dead.
- **Rejected:** Reporting only the erased references, because two subjects can share one. Dropping the sections that the other two logs have, because all three would.
- **Remains:** The reports are in memory, are bounded, and end at the oldest pending transaction. In three cuts under load, the node kept every live value, and 1 to 6 of about 360 dead ones.
- **Tests:** `TestIsolatedNodePurgesTheValuesOfOtherNodesRows`, `TestWriteHistoryProvesAValueDeadOnlyIfItIsComplete`, `TestWriteReportsCoverOnlyTransactionsWhoseWritesTheyList`, and the expected failure `F100`.
- **Cost:** In a zone of several nodes, each write of a personal row sends its key and references to each log replica of the zone, which keeps them in up to 2% of its memory. Throughput was not measured.
