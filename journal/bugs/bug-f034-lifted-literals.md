# Lifting literals changed BETWEEN, IN and the minus sign

**Found by.** The `sql` tester.

**Symptom.** `'2024-06-01 12:00' BETWEEN first_day AND expires_at` lost its time of day. `SET amount = -'5'` stored 5.

**Cause.** A lifted literal is one parameter, which kept the type of its first comparison. PostgreSQL's grammar moves a string's
location to its minus sign without folding it, and the lifter dropped that sign.

**Fix.** A literal that is used as several types stays text, and each use converts it (`plan/literal.go`). `Bind` validates it for
each. Programs before version 3 keep their plan. Only the sign of a number is dropped. `N'abc'`, which got 42704, is lifted
correctly too.

**Test.** The suites `literals` and `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.

**Cost.** Such a literal is converted for each row that it is compared with.
