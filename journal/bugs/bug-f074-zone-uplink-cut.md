# F074: one zone without wide-area links cut off its region

**Found by** the `stress` tester.

**Symptom.** If the zone that led a region's mirrors lost only its wide-area links, all of the region's cross-border and global writes got 55R01 until the heal.

**Cause.** Only a mirror's leader fetches, and it kept its quorum. No detour led through another zone of its region.

**Fix.** The detour of [F073](bug-f073-zone-link-cut.md) also carries a mirror's subscription and its batches. Handing over the mirror was rejected, because
the zone's gateways and the logs that it leads need the detour anyway.

**Tests.** `TestMessagesGoAroundACutBetweenZonesOfTwoRegions`, and every third seed of `TestPartialCutStopsNoGateway`.

**Cost.** One more hop between zones, and one more copy of each batch, during such a fault.
