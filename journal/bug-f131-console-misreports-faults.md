# F131: the console misreports faults (open)

- **Found by** the `console` tester.
- **Symptom:** It plotted failed requests as writes, showed a serving region as 0 of 6, presented partial sums as totals, and named no lost quorum.
- **Cause:** `requeststats.Record` counts failures, `renderRegions` counts an unreachable node as not serving, and `History.addSample` skips silent nodes.
- **Fix:** [F111](bug-f111-status-blames-wrong-region.md) names the lost quorum. The rest was not attempted, and the test covers only the count of serving nodes.
- **Test:** the expected failure `F131` in `knownissues`.
