# F073: one cut link between two zones stopped all cross-border writes

**Found by** the `stress` tester.

**Symptom.** With the zone of a log's leader cut from the zone that led a foreign mirror of it, every cross-border write got 40003 after 9 s. A gateway that was cut
from a leader's node could never write to that home.

**Cause.** A link to a region or zone counted as up while any of its nodes answered, so no message to the unreachable node took a detour. The mirror's progress
reports were lost, and the gate closed for every home.

**Fix.** The router also pings each node that it has sent to in the last 10 s. If one is silent, it pings it through the other zones of both regions, and uses the first that
relays a reply. That proves the whole path, and works with two regions. A personal section still leaves no region.

Forwarding progress reports from followers to the leader was rejected, because it would not help a gateway that is cut from the leader.

**Tests.** `TestMessagesGoAroundACutBetweenZonesOfTwoRegions`, `TestRecordWithPersonalSectionGoesAroundACutBetweenTwoNodes`, and the simulation's
`TestPartialCutStopsNoGateway`, in which all 10 of the first 15 seeds that cut a wide-area link failed before.

The simulation first reported wrong write sets after the fix. Its observer rebuilds the logs from the batches on the network, and had missed those inside a detour.

**Not covered.** With two zones of one region down and the other two regions cut from each other, those two cannot commit together: the only mirror that could relay their
batches has no quorum. That takes two faults, and the manual promises a detour only for one.

**Cost.** At most one more ping every 600 ms to each node in use, and four relayed pings every 200 ms to each such node that no path reaches. A change of the peer protocol.
