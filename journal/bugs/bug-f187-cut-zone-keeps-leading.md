# F187: a zone that was cut from its own region kept leading `world` and the global log

**Found by** the `records` tester.

**Symptom.** After `dev cut eu-a eu`, writes to `world` and `global` tables got 40003 at eu-b and eu-c until the heal.

**Cause.** The leader kept its quorum through the other regions, and no detour between two nodes of a region leaves it.

**Fix.** Such a leader hands over, and such a replica does not offer to succeed one. A detour through another region was rejected, because a node abroad could then speak for one at home.

**Test.** `TestLeaderThatIsCutFromItsRegionHandsOver`.

**Cost.** One election when two zones of the leader's region are down.
