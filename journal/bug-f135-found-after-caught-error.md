# A caught error left the wrong FOUND and ROW_COUNT

**Found by.** The `drivers` tester.

**Symptom.** `UPDATE ... INTO STRICT` matched no row, a handler caught the error, and `IF FOUND` then credited the payee.

**Cause.** PostgreSQL sets both before it raises the errors of `STRICT`, and Domicile only after. Conversely, other statements set
them although they had failed.

**Fix.** They are set exactly if the query has run to its end. Programs before version 3 keep the old values.

**Test.** The suite `rewrites` in `difftest`, and `TestVersion2KeepsItsPlans`.

**Cost.** None.

**Still open.** A caught conversion error of `SELECT INTO` leaves the old values: the expected failure `F135` in `knownissues`.
