# F359: a shared random default reaches a personal column

- **Found by** the `columns` tester, as a regression of [F321](bug-f321-random-default-refuses-unrelated-result.md)'s fix.
- **Symptom:** A routine obtained a random default through `JOIN ... USING` or `PG_EXCEPTION_DETAIL`, and its result became personal without 42501.
- **Cause:** Neither counted as a read of the column.
- **Fix:** Both count. F321's fix stays, because without it stored procedures of `bd2cc5f` fail.
- **Tests:** `TestRandomDefaultReachesAResultOnlyThroughItsColumn` and `TestErrorDetailCountsAsAReadOfARandomColumn`.
- **Cost:** A routine that draws such a default and reads any error's detail must declare a personal result before that can meet a personal value.
- **The remainder:** The `keyless` tester read the draw from `SQLERRM`, after a default failed its own cast. Counting every message would refuse most routines with a handler, as F321 did, so that was not attempted.
- **Its fix:** The message is changed instead of the routine's type. An error in a random default keeps its SQLSTATE, names the column and quotes nothing. `TestErrorMessageQuotesNoRandomDefault` also covers a `CHECK` that fails on the value.
