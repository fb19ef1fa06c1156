# F1034: each retry of a write doubles its footprint

- **Status:** Fixed.
- **Found by** a sweep of the simulation, with seed 3900346 of `TestBucketMovesSurviveCrashes`.
- **Symptom:** One write was retried without end, and the process reached 64 GiB.
- **Cause:** `AddWindows` gives a window to the end of each span whose ends have moved. The windows of earlier attempts are spans too, so each retry doubled them, and after about 20 the simulation's clock no longer advanced. The write was stale so often because it computes on personal values that the simulation's key-value programs overwrite. Those pass no gateway, and so ignore its reservation. No SQL write of those rows committed in the traced interval. On real processes, with six sessions overwriting those values, a transaction of the same form committed after about 3 s in six of six runs.
- **Fix:** A window gets no window, and is declared once. The seed then passes, and the write ends within 30 attempts. `scripts/fault-sweep` limits the time and the memory of a seed.
- **Test:** `TestRetriesDoNotMultiplyWindows`. The load of F500 still commits its 800 calls a second in each region, with 8 stale guesses in 15,752 commits of one gateway.
