# F251: a log whose leader received a snapshot entered no era

**Found by** the `links` tester.

**Symptom.** A node led its home's log while it copied a snapshot. From the next era until the end of the copy, other regions' reads and writes of that home timed out. With several partitions, local writes did too.

**Cause.** Each executor sent the era schedule only to its own node, and one that awaits a snapshot follows no log.

**Fix.** One executor of each zone sends it to all replicas of the home's log. The node may go on leading, since sequencing needs no rows.

**Test.** `TestEraScheduleReachesTheLogReplicasOfOtherZones`.

**Cost.** Each of those nodes gets three small messages every 250 ms, and three for each era. A log enters an era once the fastest of these executors knows it.
