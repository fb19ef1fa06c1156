# Changing the evaluator

**Problem.** A log holds programs, not their writes. Fixing a wrong answer changes what the unreplayed tail of a released cluster's log does,
and nodes checkpoint at different points of it. Replicas would diverge, and acknowledged results would change.

| Option | Why not, or cost |
|---|---|
| Require a clean stop with every log checkpointed | A crashed cluster, or one with a region cut off, could not be upgraded |
| Keep a frozen copy of the SQL packages | 30,000 lines twice |
| Switch the evaluator at an era | A cut-off region stays in its era, and would keep the wrong answers |
| **The program's version byte selects the behavior** | One branch for each changed behavior, and a second statement cache |

`TestUpgrade` opens an archive of a cluster of `e670546` that was killed under load, with ten statements in its log tail, most of which the
current evaluator answers differently or refuses. Building that commit in the test would have made the tests depend on a full Git history.
The archive is 3 MB with gzip and 0.6 MB with xz, whose window spans the 18 nodes' similar logs.
