# F934: a joined `LIMIT ... FOR UPDATE` subquery returns a row that its statement has modified

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of admitted limits.
- **Symptom:** A routine in the output settled the second row together with the first, and was then called for the second too. Without `LIMIT` the statement gets 0A000. PostgreSQL 15 gives either result, depending on its plan.
- **Cause:** `mayBeLockedFirst` exempts a subquery with `LIMIT` from the refusal, as if it always ran to its end before the join. This is from reading the code.
- **Fix:** The exemption ends, so the statement gets the 0A000 that the manual states. PostgreSQL has no single answer: a hash join returns the modified row, and a nested loop replaces it by a further one.
- **Cost:** A statement that modifies a later row of its batch fails even if it does not use the changed columns.
- **Unchanged:** A subquery that is read to its end before the first modification, below a sort or as the hashed side of a join, reaches no modified row. It returns its rows as PostgreSQL does in that position.
- **Test:** `TestJoinedLockingSubqueryWithLimitRefusesAModifiedRow`.
