# F402: an isolated node answers `pending` for a committed transaction

- **Status:** Fixed.
- **Found by:** the `settlements` tester, first with the checker's `status-stability` under restarts, seed 739105.
- **Symptom:** eu-b was cut off. A write through eu-a got 40003, and then the status `committed`. eu-b answered `pending` until the heal. No data is lost. It does not happen without the cut.
- **Cause:** When the other zones time out, `runStatusRound` returned the node's own outdated `Pending`, and `fetchRegionAnswer` accepted that as the region's answer.
- **Fix:** One zone still suffices for an outcome, but `pending` needs answers from two. A gateway that knows of the commit but not that its effects are complete also needs its region's read index. Otherwise the result is 55R01.
- **Limit:** Two zones that answer may both be executing the record a moment later than the third. A cut-off region answers `pending` for a staged change or a `setval` that the majority has since published.
- **Cost:** While two zones of the submitting region are down, a transaction that is really pending gets 55R01.
- **Test:** `TestIsolatedGatewayReportsNoCommittedTransactionAsPending`.
