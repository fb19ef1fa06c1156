# F207: resuming a paused node stalled the leader (partly open)

- **Found by** the `sources` tester.
- **Symptom:** After a 45 MiB `COPY` during the pause, the leader read over 13 GiB, and its clients got 57014.
- **Cause:** Raft repeats its probe for each queued heartbeat response. `groupLog.Entries` read the next entry before it tested the size limit.
- **Fix:** It tests the entry's public length first. The same load now reads 45 MiB.
- **Test:** `raftlog.TestEntriesReadsNoEntryBeyondMaxBytes`.
- **Remains:** The probes are still repeated, and copy a large entry if they start at it or its bulk is personal. Passing one response for each heartbeat interval is untried.
