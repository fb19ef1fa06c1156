# F1764: the destruction of a key waits until two replicas have read all their rows

- **Status:** Open.
- **Found by** the review of the limits that the documents admit. It was shown in the package's simulation, with a scan that outlasts the deadline. No large node was measured.
- **Symptom:** One node is down. If its replicas need over 8 minutes to read their files, its disk keeps erased values readable past 10 minutes. `purged_at` waits.
- **Cause:** The scan is the fix of [F261](bug-f261-destruction-trusts-unread-slots.md): only a read shows that the other two copies of a value are intact.
- **Why it stays:** A destruction without the scan lets one lost disk take a value whose other copy is corrupt. A continuous scan would finish in time, but would miss the damage since its last pass. No attempt was made.
- **Workaround:** More nodes in each zone, so that each has fewer rows.
- **Test:** the expected failure `F1764`.
