# F1763: a write logged an erased value after `purged_at`, if it had read that on a lagging node

- **Status:** Fixed.
- **Found by** the review of the limits that the documents admit.
- **Symptom:** A call read a value on a node that lacked its erasure, and ran for some seconds more. The erasure got `purged_at`, and the call's record, which aborted, then put the value in the logs of all zones.
- **Cause:** A write delayed only the erasures from 500 ms before its read. A node can be further behind, and an erasure can be pending there for longer.
- **Fix:** Each page with values reports a frontier that precedes the erasures it lacks. If that is older than the write's floor, the write lowers the floor and repeats its dry run. So does the load of a copy for another region.
- **Rejected:** Lowering the floor at the read. Writes that the quarantine refuses would then delay every erasure of the home throughout a cut.
- **Cost:** One more dry run for a write that reads and stores personal values on a node that is over 500 ms behind.
- **Tests:** `TestPurgedAtWaitsForACopyFromALaggingNode`, `TestFrontierOfAGuessWithValuesPrecedesAPendingErasure`. None covers the copy for another region.
