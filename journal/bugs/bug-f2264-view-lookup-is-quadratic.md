# F2264: a join with a grouped view computes a group for each outer row

- **Status:** Fixed before cluster version 6 was released.
- **Found by** timing ordinary reports on `2bd654c9` and on the new planner.
- **Symptom:** With 10,000 orders of three shops, `orders LEFT JOIN shop_totals USING (home, shop)` took over 10 s instead of 7 ms. So did a correlated subquery or an `EXISTS` on that view.
- **Cause:** The keys of the outer row [moved into the view](../key-spans-and-index-choice.md), in place of a hash join. Each outer row then summed all orders of its shop.
- **Fix:** `derivedLookup` keeps the rows of a key from its second run. Only the equalities that an index uses move, so different keys read disjoint rows, and all runs together read the view at most twice.
  Those queries take 70 to 200 ms on a busy machine, and a lookup of a few keys still reads only those.
- **Rejected:** The existing `hashLookup`, which fills a table in steps and skips the rows that it has by their count. A scan that chooses its index at run time may return them in another order.
- **Test:** `TestLookupInAViewReadsARepeatedKeyAtMostTwice`.
