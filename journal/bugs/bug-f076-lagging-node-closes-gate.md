# F076: one follower that caught up stopped its region's cross-border transactions

**Found by** the `storage` tester.

**Symptom.** After a follower was resumed from a pause of 40 s, no cross-border write of its region committed until it had replayed its backlog.

**Cause.** The node replayed one log faster than another, and reported the faster one as blocked. The home log's gate closed on any single node's report.

**Fix.** The report also names the homes that the node is behind. The gate honors it only if no executor of the region is current with one of those.
If another is, the region has that log, so no fragment can come to depend on a batch that it may lose.

Requiring the report from two zones was rejected: with one zone down, a real block would close the gate only after both others had seen it.

**Test.** `TestOneLaggingExecutorDoesNotCloseTheGate`.

**Cost.** Two more fields in a peer message.
