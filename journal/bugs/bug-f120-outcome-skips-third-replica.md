# F120: with two replicas down, some erasures committed but got 40003

- **Found by** the `known` tester.
- **Symptom:** With two nodes a zone, and two replicas of some rows down, 2 or 3 of 10 new erasures got 40003 at their timeout.
- **Cause:** Only the responder and its replica in the next zone reported an outcome.
- **Fix:** All three replicas report it.
- **Test:** `TestEveryReplicaOfTheWriterReportsTheOutcome`.
- **Cost:** A third copy of the results of each replayed transaction in which the gateway's node does not write.
