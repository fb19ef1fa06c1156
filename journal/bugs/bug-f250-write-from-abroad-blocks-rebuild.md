# F250: one write from abroad blocked a rebuild for good

**Found by** the `links` tester.

**Symptom.** All three checkpoints of a region were damaged. A new era opened, and another region sent one `UPDATE` of a row of that home. `recover` then copied and rejected a checkpoint every 2 s, and
fresh reads of the home timed out abroad.

**Cause.** A home log learned of eras only from executors, and none followed the global log. The log accepted the fragment of the new era, but sealed in the old one. The record stayed pending,
and a rebuild takes no checkpoint with a pending record of its home.

**Fix.** A replica of the global log's mirror that gets no schedule for 1 s sends its own newest era to the home's logs. Doing so always was rejected: a log would enter an era
while the executors still run a large global batch, and local writes would wait for that.

With that alone, steady writes from abroad still starved a rebuild: under 80 clients with transactions of two homes, it rejected all 14 checkpoints of 45 s.
Writes of that home alone delayed it less. So a log also drops all fragments once only executors that await a snapshot have reported to it for 4 s.

**Tests.** `TestRebuildFinishesAfterAWriteFromAbroadInANewEra`, `TestHomeLogEntersAMirroredEraWithoutExecutors`, `TestGateDropsAllFragmentsWhileEveryExecutorAwaitsASnapshot`,
`TestExecutorReportsToItsLogsThatItAwaitsASnapshot`.

**Cost.** Other regions' writes to a home without a usable checkpoint time out, with 40003 if an attempt is in flight. Those that touched no other home used to commit until the next era.
