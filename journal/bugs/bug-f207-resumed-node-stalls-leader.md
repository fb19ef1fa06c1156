# F207: resuming a paused node stalled the leader

- **Found by** the `sources` tester.
- **Symptom:** After a 45 MiB `COPY` during the pause, the leader read over 13 GiB, and its clients got 57014.
- **Cause:** Raft repeats its probe for each queued heartbeat response. `groupLog.Entries` read the next entry before it tested the size limit.
- **Fix:** It tests the entry's public length first. The same load now reads 45 MiB.
- **Test:** `raftlog.TestEntriesReadsNoEntryBeyondMaxBytes`.
- **Follow-up:** The probes were still repeated, and copied a large entry if they started at it. A leader now passes Raft one heartbeat response of each follower in an interval.
  `TestQueuedHeartbeatResponsesRepeatAProbeOnce` counts 1 probe instead of 100.
