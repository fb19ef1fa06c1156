# F1761: a node with a stalled disk kept its key, and so its erased values

- **Status:** Fixed. [F1762](bug-f1762-restart-loop-keeps-its-key.md) covers a process that keeps restarting.
- **Found by** the review of the limits that the documents admit.
- **Symptom:** With the file system of eu-c-1 frozen, an erasure had no `purged_at` after six deadlines.
- **Cause:** Renewing the lease of a key needs no disk, so the holders never saw an absence.
- **Fix:** A node renews no lease while a log write or a checkpoint has started no file operation for 60 s, and both its replicas have purged past the start of that stall. Its key is then destroyed like that of an absent node. With a deadline of 20 s, `purged_at` came after 82 s, and the thawed node copied its rows.
- **Follow-up:** The first fix took any job of 60 s for a stall, whatever the replicas did. Three slow checkpoints would have restarted all three nodes.
- **Rejected:** A timeout that is a share of the deadline. With a short deadline, a busy machine would restart all three replicas.
- **Cost:** By default a stalled node restarts its process after 210 s and loses its key after 240 s, or later if its replicas' purge is late. One run had `purged_at` after 243 s. A deadline below 150 s is missed by up to a minute.
  Each write operation on the logs and the rows reads the clock.
- **Tests:** `TestAbsentNodeLosesItsKeyAndReturnsWithOneSibling` in its case of a stalled disk, `TestLongJobIsStalledOnlyWhileItStartsNoWrite` and `TestReplicasHavePurgedOnlyIfBothReportProgress`. No test in CI freezes a file system.
