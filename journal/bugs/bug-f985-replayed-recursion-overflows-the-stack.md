# F985: one replayed call overflows the stack of every node

- **Status:** Fixed, with F860.
- **Found by** the review of common causes.
- **Symptom:** A deeply nested function recursed as often as a column said, and that column grew after the dry run. All nodes exited with `stack overflow`, again after each restart.
- **Cause:** The limits were 256 calls and 1,000 levels in one text. `WITH` queries and views chain texts, so a plan could be 1,000 times deeper.
- **Fix:** Binding computes an upper bound on the stack of each plan. The running plans add theirs, and get 54000 above 200,000 levels, which took at most about 80 MB in nine forms of query. A gateway applies that at once, and never logs the failure. A replay applies it from cluster version 5.
  An earlier record has no limit: its replay continues on a new goroutine instead. So it has the result that `a83b7af` computed, or would have with a larger stack, and a stopped cluster starts.
- **Rejected:** A limit for earlier records. A bound from the plan overestimates, and `a83b7af` ran lazy `WITH` queries on stacks of their own, so no value is safe.
- **Cost:** Before the finalization, only its steps bound the memory of such a replay. 256 nested calls may have about 780 levels each.
- **Trial:** Six nodes of `a83b7af` that the report's script had stopped started with this build, and all committed the record. The one that was measured peaked at 1.8 GB.
- **Test:** `TestOnlyTheReplayRecursesDeeply`, for both versions.
