# F132: all three replicas of a virtual node needed a snapshot

**Found by** the simulation sweep of the regression check, seed 912029.

**Symptom.** After a cut past retention, the first node of every zone of one region logged "the other nodes have discarded inputs that this node needs". The region never recovered.

**Cause.** Traced on `bd2cc5f`. The guess that the outbox had overflowed was wrong. A round of a copy named home eu, which was still replaying. Between the survey and the
begin command, the first nodes installed a transaction of eu with `world`, so all three declined the round. The second nodes joined it and discarded eu's pending transactions.
They answered the first nodes' requests for those inputs with "discarded", and 0.6 s later all three waited for a snapshot from each other.

**Fix.** A node does not report inputs as discarded while it imports one of the transaction's homes. Either the round commits, which takes two zones and sends the third
to a snapshot, or a later round covers the homes again.

With only this change on `bd2cc5f`, the seed has the same schedule through the declined round. That round is abandoned after 10 s, the next includes `world`, and the seed passes.

**Test.** `TestInputsThatACopyDiscardsAreNotLostWhileTheCopyRuns`.

**Cost.** None.
