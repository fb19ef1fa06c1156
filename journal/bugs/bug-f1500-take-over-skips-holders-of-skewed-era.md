# F1500: a take-over skips abandoned holders whose era has earlier times

- **Status:** Fixed from cluster version 5.
- **Found by** the fixer of erasures, by reading. It was not shown on real processes.
- **Symptom:** With skewed clocks, a change that a restore omits can have a time below the restored one. The take-over did not register its holder, so an erasure of a later holder of the key would destroy its archived values without asking.
- **Cause:** The search of [F1180](bug-f1180-erasure-reaches-holder-of-abandoned-history.md) stopped at the first increment without a later time, and times are ordered only within an era.
- **Fix:** The restore stores its era, and the search also reads every increment of a later one. Without that era it reads the whole chain.
- **Test:** `TestAbandonedChangesIncludeThoseOfALaterEraWithAnEarlierTime`.
