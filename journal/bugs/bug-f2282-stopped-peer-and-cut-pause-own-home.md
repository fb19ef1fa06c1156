# F2282: at cluster version 5, a cut and a stopped peer pause a node's own home

- **Status:** Fixed, once the replicas in the other zones run this release. It was a regression of the [bound on pending work](../pending-bound.md), and never released.
- **Found by** a tester, on real processes with a bound of 2 in place of 1,024.
- **Symptom:** The region was cut off, and the other node of a zone was down. The remaining node served no row of its own home until the heal, in 4 of 5 runs. With the fix it served them in 7 of 7.
- **Cause:** It took its inputs from another zone, but only cluster version 6 sent it that zone's quarantine. So its gateway accepted further waiters of a root, and they counted toward the bound.
- **Fix:** The subscribers get the quarantine at each cluster version. A node of the earlier release drops that message with a warning.
- **Test:** `TestSubscriberOfInputsGetsTheQuarantineAtEachClusterVersion`.
