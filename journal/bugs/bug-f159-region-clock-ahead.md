# F159: one region's wrong clocks stopped other regions' work

- **Found by** the `histories` tester.
- **Symptom:** With two zones of br 1 h ahead, `BEGIN; UPDATE` of a local row in eu got 57014, also after the correction. Wrong clocks in the region that led `world` and the global log stopped those writes everywhere.
- **Causes:** Nothing compared a region's median with those of the others, and a seal cannot be taken back. An interactive snapshot was the highest seal of all homes.
- **Fix:** A majority of the regions that agree overrides a median that is over 1 s from theirs (`clock/majority.go`). Their samples count on the monotonic clock,
  so a step is refused before the first seal. Where no majority exists, a snapshot ignores the homes that are over 100 ms ahead.
- **Not chosen:** Handing over the cross-region logs. It would come after the first wrong seal, and would leave the region's own log ahead.
- **Tests:** `TestWrongClocksOfOneRegionMoveNoLog`, `TestMajorityOfRegionsOverridesAWrongMedian`, `TestLogThatIsAheadStopsOnlyCommonWritesAndIsReported`.
- **Cost:** From three regions up, each node probes each other region once a second. A region whose nodes all restart waits a round trip, or 2 s in a cut.
  If most regions have the same wrong time, the others now follow them. What remains without a majority is [F169](bug-f169-clock-skew-cross-border.md).

The `skew` tester found two paths on which br's log still moved 1 h ahead:

- **A cut link.** Clock probes took no detour, so br heard one other region and needed two. They now go through the router (`TestClockMessagesTakeADetourAroundACutLink`),
  which therefore also pings their targets. A region that starts during such a cut may find the detour only after its wait of 2 s. That was not tested.
- **A step during a pause.** The regions' samples had expired, and the zones replied first. Without a majority, a node now defers a step of over 1 s for 2 s of running time
  (`TestStepDuringAPauseIsNeverFollowed`). A correction in a cut takes that much longer (`TestCorrectionDuringACutIsFollowedAfterTheTimeout`).
