# F402: an isolated node answers `pending` for a committed transaction (open)

- **Found by:** the `settlements` tester, first with the checker's `status-stability` under restarts, seed 739105.
- **Symptom:** eu-b was cut off. A write through eu-a got 40003, and then the status `committed`. eu-b answered `pending` until the heal. No data is lost. It does not happen without the cut.
- **Cause:** When the other zones time out, `runStatusRound` returns the node's own outdated `Pending`, and `fetchRegionAnswer` accepts that as the region's answer.
- **Fix:** None exists while one reachable zone must suffice for an answer. The node cannot distinguish this from two stopped zones and a transaction that is really pending.
- **Test:** `pollStatusAtIsolatedNode` is the expected failure.
