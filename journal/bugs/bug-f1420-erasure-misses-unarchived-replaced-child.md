# F1420: an erasure misses a replaced child table that is not archived yet

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** During a continuous backup, a table without a foreign key is filled, and replaced by one that belongs to a subject. An erasure in the seconds before the old table is archived misses it, and a restore returns the value.
- **Cause:** `findReplacedChildren` reads only the summaries of backups, and `listLivePredecessors` ignores the descendants of the named table.
- **Test:** None yet. The tester repeated it on real processes, and its control held.
