# A bounded add ran a writing subquery although no row matched

**Found by.** The `sql` tester.

**Symptom.** `UPDATE accounts SET balance = balance + (SELECT withdraw(1, 10)) WHERE id = 999` gave `UPDATE 0` and committed the
withdrawal.

**Cause.** A bounded add evaluates its operands first, and its test for volatile operands did not enter uncorrelated subqueries.

**Fix.** A statement with a volatile call anywhere, in a guard, the key or `WITH` too, is an ordinary update. Programs before
version 3 keep their plan.

**Test.** The suite `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.

**Cost.** Such an update waits for pending updates of its row.
