# A set-returning function lost rows under ORDER BY and LIMIT

**Found by.** The `sql` tester.

**Symptom.** `SELECT id, unnest(tags) FROM posts ORDER BY score LIMIT 2` returned no row if the first two arrays were empty.

**Cause.** The sort kept only as many rows as the limit, although the sets were expanded after it.

**Fix.** A sort that precedes the expansion keeps all rows. Programs before version 3 keep their plan.

**Test.** The suite `set functions` in `difftest`, and `TestVersion2KeepsItsPlans`.

**Cost.** Such a sort holds all its input in memory.
