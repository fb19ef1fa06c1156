# F321: a random default made a routine's other results count as random

- **Found by** the `compatibility` tester. The fix of F048 caused it.
- **Symptom:** A routine returned a serial number from a table with an unrelated `DEFAULT gen_random_uuid()`. Joining it with a personal value got 42501, also in procedures that bd2cc5f had stored.
- **Cause:** One flag for the whole routine recorded any draw.
- **Fix:** A default's draw leaves its row only through a read of its column. So it counts only if the routine, or one that it calls, also reads a column with such a default.
- **Test:** `TestRandomDefaultReachesAResultOnlyThroughItsColumn`.
- **Cost:** None. There is still no analysis of the flow through variables: a routine that calls `random()` itself, or reads such a column for any purpose, is refused until its result is declared personal. The changelog has that step.
