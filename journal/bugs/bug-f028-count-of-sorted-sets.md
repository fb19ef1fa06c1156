# Counting a sorted subquery with a set-returning function gave a wrong number

**Found by.** The check for regressions against `e670546`.

**Symptom.** `SELECT count(*) FROM (SELECT generate_series(1, n) FROM t ORDER BY n) s` gave 6 for 3.

**Cause.** The sort saved the columns of its input only if a target was evaluated after it. The unused target had been dropped, so
the function read the last scanned row every time.

**Fix.** The sort also saves them if sets are expanded after it. Programs before version 3 keep their plan.

**Test.** The suite `set functions` in `difftest`, and `TestVersion2KeepsItsPlans`.

**Cost.** None.
