# A caught error left the wrong FOUND and ROW_COUNT

**Found by.** The `drivers` tester.

**Symptom.** `UPDATE ... INTO STRICT` matched no row, a handler caught the error, and `IF FOUND` then credited the payee.

**Cause.** PostgreSQL sets both before it raises the errors of `STRICT`, and Domicile only after. Conversely, other statements set
them although they had failed.

**Fix.** They are set exactly if the query has run to its end. Programs before version 3 keep the old values.

A conversion to the type of a target was part of the query, so its error left the old values too, and ended a `FOR` loop before its first
iteration. `INTO` and `FOR` now convert a row when they assign it.

**Test.** The suite `rewrites` in `difftest`, `TestVersion2KeepsItsPlans` and `TestVersion2KeepsItsAssignments`.

**Cost.** The conversion of a personal expression is a computation of its own.
