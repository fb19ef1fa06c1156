# A block that selected a literal equal to a personal value could never commit

**Found by.** The `sql` tester.

**Symptom.** `BEGIN; SELECT 1 FROM riders; UPDATE riders SET age = age + 1; COMMIT` got 40001 on every attempt. With `SELECT
ROW(1)` it got 42501.

**Cause.** At `COMMIT` the repeated literal became personal, and so numeric, and its digest no longer matched the integer that the
client had seen. Binding the call again also replaced references that the client had seen.

**Fix.** The digest takes a value as the client sees it. Arguments that were personal already keep their references. A coincidence
stays shared if concealing it would be refused.

**Test.** `TestConcealingACoincidenceDoesNotFailTheCommit` in `sql`.

**Cost.** None.
