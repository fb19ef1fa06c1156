# F332: a rewritten condition ran without its guard

- **Found by** the `rewrites` tester, as four regressions of the second fix of [F185](bug-f185-routine-before-filter.md) and [F228](bug-f228-subquery-targets-before-filter.md). No release had them.
- **Symptoms and causes:**
  1. `state = 'due' AND total < 100 AND charge(id) OR state = 'due' AND EXISTS (...) AND charge(id)` charged every bill. Two literals count as different, so `charge(id)` was extracted from the `OR` while its guard stayed inside.
  2. `LEFT JOIN (subquery with side effects) q ON ... AND q.kind = 'num' WHERE q.code::int > 1` got 22P02. Only the conditions that reject a NULL row were copied into the subquery, and ahead of those in `ON`.
     The rows that they rejected also became NULL rows, for which a `LATERAL` routine ran.
  3. `NOT (parts = (SELECT 0) OR total / parts < 1 OR audit(id) = 0)` got 22012. After the `NOT` was divided, the part with a subquery ran last.
  4. A condition that reads no row ran although the `FROM` clause had none. If it needed another home, it got 42501 or 55R01.
- **Fix:** Those rewrites are reverted, so conditions are planned as before them.
- **Tests:** The suite `rewrites` in `difftest` (1 to 3), and `TestEmptySubqueryWithSideEffectsSkipsForeignCondition` (4).
- **Cost:** The forms of F185 and F228 that the rewrites covered are open again.
