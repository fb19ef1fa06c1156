# sum(x) and sum(x::bigint) were one aggregate

**Found by.** The `drivers` tester.

**Symptom.** `SELECT sum(cents), sum(cents::bigint) / count(*)` gave 100 for 100.5.

**Cause.** Widening an integer only changes the type of its node, which the comparison of expressions ignored. `to_hex(x)` and
`to_hex(x::bigint)` were equal too.

**Fix.** Calls and aggregates are equal only if their arguments have the same types. Programs before version 3 keep their plan.

**Test.** The suite `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.

**Cost.** None.
