# F376: an isolated node of another region blocked `recover`

- **Found** by the `disasters` tester.
- **Symptom:** br-a was cut off and waited for its key. Every `recover eu` failed with `br-a-1 did not start within 1m0s`, until br-a was killed.
- **Cause:** The command awaited the starting nodes of all regions.
- **Fix:** After that minute, such a node of a region that is not recovered counts as silent. The plan is that for a stopped node, so it is not given up, and two of them still need `--accept-fork`.
- **Test:** `TestCommandSucceedsOnlyOnceAllNodesAreReadyAndAgree`.
- **Cost:** Each run still waits for the minute once.
