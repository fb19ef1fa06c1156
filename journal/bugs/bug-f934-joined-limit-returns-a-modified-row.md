# F934: a joined `LIMIT ... FOR UPDATE` subquery returns a row that its statement has modified

- **Status:** Open.
- **Found by** the tester of admitted limits.
- **Symptom:** A routine in the output settled the second row together with the first, and was then called for the second too. Without `LIMIT` the statement gets 0A000. PostgreSQL 15 gives either result, depending on its plan.
- **Cause:** `mayBeLockedFirst` exempts a subquery with `LIMIT` from the refusal, as if it always ran to its end before the join. This is from reading the code.
- **Possible fix:** Give 0A000 for it too, from a new cluster version on.
- **Test:** The expected failure `F934`.
