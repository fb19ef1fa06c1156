# F182: two `member` commands at once stop a region

- **Found by** the `membership` tester.
- **Symptom:** Replacements in two zones stopped both old nodes, and the region committed nothing for 15 s.
- **Cause:** Both coordinators checked the redundancy before either had suspended its node. A failed change left its suspension to expire.
- **Fix:** A coordinator reserves its nodes and checks again before it stops them. It releases them when the change ends, which restarts them after a failure.
- **Tests:** `membership.TestConcurrentChangesNeverStopTwoZones` and `TestFailedChangeEndsItsSuspension`.
- **Cost:** Three more round trips for a change. Both of two changes can be refused, and are then repeated.
