# F390: one start of a given-up node stopped its region for good

**Found by** the `keyless` tester.

**Symptom.** `recover` lost commits of the global log. eu-a then started once on its old disk, and exited with "the log has forked". The rest of eu gave 55R01, and 57P03 after a restart.

**Cause.** The node announced the lost eras before it exited. The leader of eu's log sealed a batch in one of them, and every executor then waited for an era that the global log lacks.

**Fix.** An executor announces eras only while its checkpoint is verified, and a replica of the global log's mirror only once it has followed a leader.

That alone failed on real processes when the node's checkpoint did not include the lost commits, because its own mirror replica then supplies them. A node that was only paused passes both conditions too.
So receivers also check. Start times ascend with the eras, and a recovered global log opens an era at once, so a higher era with an earlier start is a lost one.

| Receiver | Drops | Compares with |
|---|---|---|
| A log server | Such a start in a schedule | Its replica of the global log's mirror, or without one, its executor's schedule of the last second |
| An executor | Such a global batch. A resumed replica had sent its lost DDL to a healthy zone | Its newest global batch |

**Tests.** `TestNodeAnnouncesNoEraBeforeTheLogHasVerifiedItsCheckpoint`, `TestMirrorReplicaAnnouncesNoEraBeforeItHasFollowedALeader`, `TestHomeLogsEnterNoEraThatTheGlobalLogHasLost`,
`TestNodeExecutesNoGlobalBatchThatTheLogHasLost`.

**Cost.** A starting node announces eras once another zone has verified its checkpoint, which it already needed to serve. No message or format changes.

**Not covered.** A receiver that does not know the first era after the recovery yet, and lost eras that start after that one, which takes clocks that were ahead. Neither was tried.
A log that has already sealed a lost era is not repaired.

This bug was also recorded as F379. That attempt, `0905bfa`, only silenced the senders.
