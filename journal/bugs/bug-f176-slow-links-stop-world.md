# F176: at round trips of 1.4 s, writes to `world` got 55R01

- **Found by** the `histories` tester.
- **Symptom:** Writes between eu and us still committed. In some runs global writes got 40003 too.
- **Causes:** Gateways allowed `world` twice the lag of a region, but its seals cross the wide area three times. And if the sudden delay ended a leadership,
  no election succeeded: candidates timed out before their votes arrived.
- **Fix:** `maxWorldLag` is three times `maxLag`. A cross-region replica adds the part of its round trip to a quorum above 400 ms to its election timeout,
  and a new leader to its first wait for responses.
- **Test:** `TestCrossRegionLogsServeOverSlowLinks`.
- **Cost:** A replica that far from a quorum campaigns up to 1.6 s later. Above 2 s a leader still fails Raft's check of the quorum.
