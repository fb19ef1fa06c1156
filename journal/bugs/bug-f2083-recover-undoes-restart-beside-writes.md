# F2083: `recover` undoes a `RESTART` whose transaction also wrote rows

- **Status:** Open. It is a remainder of [F1230](bug-f1230-recover-exhausts-restarted-sequence.md).
- **Found by** the tester of that fix.
- **Symptom:** During a continuous backup, one transaction restarts a sequence and writes rows. After any recovery, about half of such sequences continue past their earlier counter, and give 2200H if that was at the limit. No value repeats, and `setval` repairs it.
- **Cause (from reading):** The staged catalog, which has the earlier counter, and the sequence's new row have versions with the same number. Their hashes then decide which is the later.
- **Considered, not tried:** Counting a staged catalog's earlier counter as known if its stage has the cluster's counter.
- **Test:** The expected failure `F2083`.
