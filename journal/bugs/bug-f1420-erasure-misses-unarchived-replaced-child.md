# F1420: an erasure misses a replaced child table that is not archived yet

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the later fixes to erasures.
- **Symptom:** During a continuous backup, a table without a foreign key is filled, and replaced by one that belongs to a subject. An erasure in the seconds before the old table is archived misses it, and a restore returns the value.
- **Cause:** `findReplacedChildren` reads only the summaries of backups, and `listLivePredecessors` ignores the descendants of the named table.
- **Fix:** The history marks each renamed or dropped table that had subjects of its own. Those since the start of a continuous backup count as its tables. A live table that was swapped in and out again had the same gap, and is now related too.
- **Cost:** A replay cannot know whether the replaced table had rows. So an empty one raises the question too, as it does if a backup's first part has it.
- **Tests:** `TestErasureAsksAboutAReplacedChildBeforeItIsArchived`, `TestTableThatWasSwappedInAndOutIsRelatedBeforeItIsArchived`.
