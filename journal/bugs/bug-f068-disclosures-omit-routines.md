# domicile.disclosures omitted routines that test a personal value

**Found by.** The `leads` tester.

**Symptom.** A routine whose only test was `ON CONFLICT` on a personal index, `nullif(a, b) IS NULL` or `JOIN ... USING` was not
listed.

**Cause.** The view tested the effect `Branches`. The first two set only `TestsPersonal`, and `USING` set neither.

**Fix.** The view counts both effects as a branch, and `USING` and `NATURAL` set one. Programs before version 3 see the old rows.

**Test.** `TestDisclosuresListsEveryTestOfAPersonalValue` in `sql`.

**Cost.** The view also lists routines that apply `->` or a subscript to a personal value, since the nullness of the result is
public.
