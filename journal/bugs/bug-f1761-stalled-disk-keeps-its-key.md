# F1761: a node with a stalled disk kept its key, and so its erased values

- **Status:** Fixed, except for a process that keeps restarting ([F1762](bug-f1762-restart-loop-keeps-its-key.md)).
- **Found by** the review of the limits that the documents admit.
- **Symptom:** With the file system of eu-c-1 frozen, an erasure had no `purged_at` after six deadlines.
- **Cause:** Renewing the lease of a key needs no disk, so the holders never saw an absence.
- **Fix:** A node renews no lease while one log write or checkpoint has been pending for 60 s. Its key is then destroyed like that of an absent node. With a deadline of 20 s, `purged_at` came after 82 s, and the thawed node copied its rows.
- **Rejected:** A timeout that is a share of the deadline. With a short deadline, a busy machine would restart all three replicas.
- **Cost:** A node whose disk stalls for 210 s restarts its process, and one that stalls for 240 s takes a snapshot. A deadline below 150 s is missed by up to a minute.
- **Test:** `TestAbsentNodeLosesItsKeyAndReturnsWithOneSibling`, in its case of a stalled disk. No test in CI freezes a file system.
