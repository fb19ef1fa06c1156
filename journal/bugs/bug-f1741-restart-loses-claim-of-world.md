# F1741: a restart loses a region's claim to copy `world`

- **Status:** Fixed.
- **Found by** the review of the documents. It was shown on one node's replies, and not on a cluster.
- **Symptom:** A node that had stored its region's [claim](../home-transfer.md#two-regions-that-copy-from-each-other) denied it after a restart. Two regions could then both detach `world`, and wait for each other forever.
- **Cause:** Claims are only in memory.
- **Fix:** A node reports a claim for the first 10 s after its start, which is as long as a stored one lasts.
- **Cost:** A copy of `world` can start up to 30 s later if a node of its source has just started.
- **Test:** `TestRestartedNodeReportsAClaimForItsLifetime`.
