# F2265: an EXISTS on a small table reads a large range

- **Status:** Fixed before cluster version 6 was released.
- **Found by** timing semi-joins on `2bd654c9` and on the new planner.
- **Symptom:** `UPDATE small ... WHERE home = 'eu' AND EXISTS (SELECT FROM large WHERE large.id = small.id AND large.state = 'open')` read all open rows of `large` instead of one for each row of `small`.
  With 30,000 of them it took 980 ms instead of 35. The cost had no bound but the limit of a write, which is a million rows.
- **Cause:** Any key range on the inner table made it the source of the outer keys. No rule can tell which side is smaller.
- **Fix:** That source is now only a hint, of at most 8,192 rows. Beyond that the scan reads what its other conditions allow, as in earlier versions. The `EXISTS` stays in the filter, which costs a lookup for each match.
  A row `IN (subquery)` likewise gives up its spans above 262,144 rows: 900,000 took over 4 s instead of 0.3.
- **What remains:** The small table still pays for reading the hint. Probing the outer table first would avoid that, but a scan computes the spans of all its candidates before it probes any.
- **Test:** `TestExistsDoesNotReadALargeRangeForASmallTable`.
