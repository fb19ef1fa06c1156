# F359: a shared random default reaches a personal column (partly open)

- **Found by** the `columns` tester, as a regression of [F321](bug-f321-random-default-refuses-unrelated-result.md)'s fix.
- **Symptom:** A routine obtained a random default through `JOIN ... USING` or `PG_EXCEPTION_DETAIL`, and its result became personal without 42501.
- **Cause:** Neither counted as a read of the column.
- **Fix:** `USING` counts. No fix was attempted for the error's detail. F321's fix stays, because without it stored procedures of `bd2cc5f` fail.
- **Tests:** `TestRandomDefaultReachesAResultOnlyThroughItsColumn`, and the expected failure `storeRandomDefaultFromErrorDetail`.
