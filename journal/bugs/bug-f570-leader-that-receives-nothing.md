# F570: a region refused writes while its leader received nothing

**Found by** `domicile check`, whose line `refusals` failed during a one-way cut of one node.

**Symptom.** The other two zones answered 55R01 for their own home. The log had no batch for 2.2 s.

**Cause.** The leader's heartbeats kept its followers from campaigning until Raft made it step down, 1 to 2 s after the cut. Only the cross-region groups had a timeout for that case.

**Fix.** A regional leader also stops sending, after 800 ms without a quorum. `TestRegionalLeaderThatReceivesNothingIsReplaced` requires a new leader's batch within 1.3 s.

**Cost.** If both followers are down and one returns 0.8 to 2 s later, the log resumes only once the leader has stepped down, at most 2 s after the loss of its quorum.
