# F1762: a node in a restart loop kept its key, and so its erased values

- **Status:** Fixed from cluster version 5, except for a slow loop.
- **Found by** the review of the limits that the documents admit.
- **Symptom:** A node was killed just after each of 30 starts. Its key remained after three deadlines, and `pending_nodes` named it.
- **Cause:** Each start renews the lease of the key, so the holders saw no absence.
- **Fix:** An owner reports whether its process has purged. After six starts without that, over at least 2/5 of the deadline, a sibling treats it as absent until its key is destroyed.
  The sibling gives in at once if it does not follow the home's log itself, after 5 s if a holder is silent or the other sibling renews the lease ([F1861](bug-f1861-one-sibling-withholds-a-key.md)), and after one deadline in any case. So replicas that fail for one reason do not wait for their keys.
- **Remains:** Six starts take too long if each process runs for over about 80 s without purging. The holders cannot tell such a process from one that is catching up. `purged_at` also waits until the node is stable or stopped, since it makes a new key at once.
- **Cost:** A node that is repaired during that wait or at the sixth start starts up to 3 minutes later, and takes a snapshot. Its erasures then get `purged_at` later than without the fix, by default after about 330 s. One more field in a request.
- **Tests:** `TestNodeInARestartLoopLosesItsKey`, `TestRestartLoopKeepsItsKeyIfNoDestructionCanFollow`, `TestRestartsThatPurgeKeepTheirKey`, and the expected failure `F1762`.
