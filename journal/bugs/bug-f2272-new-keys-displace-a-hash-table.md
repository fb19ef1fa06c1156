# F2272, F2273: new kinds of keys displace a faster hash table

- **Status:** Fixed before cluster version 6 was released.
- **Found by** timing joins on `2bd654c9` and on the new planner.
- **F2272:** A join with an unindexed equality and an unselective `OR` on indexes took over 4 s instead of 0.2, because each outer row scanned the spans of that `OR`.
  An `OR` that reads the outer row now gives no keys beside such an equality, unless all its keys are unique. A selective one loses its index too, and costs what it did in `2bd654c9`.
- **F2273:** An `EXISTS` over 700,000 generated values looked up each, in 4 s instead of 0.2. `generate_series` is now a [hint](bug-f2265-exists-reads-a-large-range.md) of at most 8,192 rows.
  The elements of an array are still all looked up.
- **Tests:** `TestHashableJoinDoesNotRepeatAnUnselectiveDisjunction`, `TestExistsDoesNotLookUpEachValueOfALongSeries`.
