# F1441: the values of a dropped personal column outlasted the purge deadline in a large table

- **Status:** Fixed for erased subjects. Two limits remain.
- **Found by** the tester of the core.
- **Symptom:** With 1,500,000 rows and a deadline of 30 s, a node still stored 631,000 values after 32 s. No erasure of the region got `purged_at` meanwhile, and `pending_nodes` was empty.
- **Cause:** One pass for each table and home cleared 500 rows a commit, and every erasure waited for every pass.
- **Fix:** An erasure already clears the dropped columns of the rows that it reaches. So it waits only for a table that it may miss, which the catalog's history shows: the table or one of its ancestors has lost a link, has an ambiguous key,
  or predates that history. `pending_nodes` then has `table:NAME`. From cluster version 5, each node also sweeps its own buckets with four concurrent steps, starting with its zone's third of the rows.
- **Why the pass stays:** Buckets move and nodes fail, so the end of each node's sweep would not prove that no value remains. The sweep stores no progress, and the pass visits every row behind it.
- **Limits:** The rewrite still takes time in proportion to a node's rows, so the values of subjects that are not erased can outlast the deadline. A table that erasures may miss delays all of them until the pass ends, at 500 rows a commit,
  even if it lost its link long before the column: the catalog does not have the time of the drop.
- **Cost:** The sweep competes with clients for the processors, and each node scans its rows three times.
- **Tests:** `TestPurgeDoesNotWaitForThePassOverADroppedColumn`, `TestOnlyALostLinkHidesDroppedValuesFromErasures`. The expected failure `F1441` shows the second limit.
