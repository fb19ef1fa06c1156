# F1741: a restart loses a region's claim to copy `world`

- **Status:** Fixed.
- **Found by** the review of the documents. It was shown on one node's replies, and not on a cluster.
- **Symptom:** A node that had stored its region's [claim](../home-transfer.md#two-regions-that-copy-from-each-other) denied it after a restart. Two regions could then both detach `world`, and wait for each other forever.
- **Cause:** Claims are only in memory.
- **Fix:** A node answers no survey for the first 10 s after its start, which is as long as a stored claim lasts. The first version was wrong ([F1844](bug-f1844-restarting-node-blocks-copy-of-world.md)).
- **Cost:** For a copy between regions, a node counts as down for those 10 s.
- **Test:** `TestRestartedNodeAnswersNoSurveyForTheLifetimeOfAClaim`.
