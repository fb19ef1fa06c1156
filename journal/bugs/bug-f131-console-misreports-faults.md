# F131: the console misreports faults

- **Found by** the `console` tester.
- **Symptom:** It plotted failed requests as writes, showed a serving region as 0 of 6, presented partial sums as totals, and named no lost quorum.
- **Cause:** `requeststats.Record` counts failures, `renderRegions` counts an unreachable node as not serving, and `History.addSample` skips silent nodes.
- **Fix:** [F111](bug-f111-status-blames-wrong-region.md) names the lost quorum. `requests` in `/status` counts only successes. A sum without some node is marked as partial,
  and an unreachable node as unknown. A failed poll leaves a gap. A press selects a node, since a poll before the release lost the click.
- **Tests:** `e2e.TestConsoleReportsOnlyWhatItKnowsDuringFaults` and `console.TestFailedPollLeavesAGapAndAPressSelectsANode`, both in a browser.
