# F089: a stalled disk made the other gateways of its zone time out

**Found by** the `storage` tester.

**Symptom.** A node whose checkpoint could not finish paused its logs. Every read of its buckets in its zone got 57014.

**Cause.** Only a failed read went to a replica. One that the owner answered as behind was repeated there.

**Fix.** If the gateway's own copy of the log had reached the read before it asked, and the owner is still behind, the gateway asks a replica. Later reads go there directly until
the owner serves a probe at that position.

**Tests.** The simulation's `TestStalledDiskStopsNoRegion`, in seeds 3, 7, 11 and so on, and `TestLaggingOwnerIsAvoidedUntilItServesAProbe`.

The new fault showed a wrong assumption in the simulation's checker. It compared a stale transaction's earlier responses at the token after a later call had failed with 55R01.
It now uses the token that came with those responses.

**Follow-up.** The `stalls` tester found that a write repeated one stale guess until its timeout. Reconnaissance read at the session's token, which the stalled owner had reached.
A retry's reads of the stale attempt's homes now wait for that attempt's position. The token does not change. The test is the simulation's `TestRetryAfterStaleGuessAvoidsStalledOwner`.

**Not covered.** An owner that postpones large transactions for a checkpoint keeps advancing its frontier until it pauses its log. Until then it is not behind, so no read is diverted.
Reads below its frontier get `ReadBlocked` from the postponed writes, and are repeated at the same owner. At `014bace`, `TestStalledDiskStopsNoRegion` shows this with
`-first-seed 43 -stalled-disk-seeds 1`: 725 transactions are pending, and reads block for 5 s. That seed passes since the follow-up, but only because the timing differs.
Two fixes are untried: ask a replica after a blocked read has waited, or pause the logs once a transaction has been postponed for long.

**Cost.** Reads of a lagging node cross zones. A retry waits until the owners of its rows have reached the stale attempt.
