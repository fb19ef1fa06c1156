# F1722: the ledger of erasures grows without bound

- **Status:** Open. No fix was attempted.
- **Found by** the review of the manual's admitted limits.
- **Symptom:** In a cluster that has had a backup, each erasure stays in the ledger for good, even after every backup is deleted. Each node reads it all at its start, and keeps it in memory.
- **Cause:** A take-over repeats the erasures since the restore, and the owner does not know its drills. So no batch is ever obsolete, and the state has no checkpoint.
- **Left to try:** A checkpoint of the state without the erasures that precede every retained backup. Only a take-over would read the batches below it.
- **Test:** The expected failure `F1722`.
