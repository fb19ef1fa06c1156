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

**Blocked reads.** Simulation seed 1200379 on `5cd27b4` showed an owner with 621 transactions pending below its frontier, most of them postponed for a checkpoint. Reads got `ReadBlocked`, and were repeated there.
While it awaits a checkpoint, an owner now answers another node's blocked read as behind, and makes guesses wait for the writers through their position. The probe is the read itself.
Other waits, as for a cross-border write, are unchanged. The test is the simulation's `TestReadsAvoidAnOwnerThatPostponesWrites`.

**Cost.** Reads of a lagging node cross zones. A retry waits until the owners of its rows have reached the stale attempt.
