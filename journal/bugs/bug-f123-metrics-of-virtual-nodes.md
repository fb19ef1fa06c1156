# F123: `/metrics` counted the erasures of only one virtual node

**Found by** the `operator` tester.

**Symptom.** With four virtual nodes in a process, `domicile_unpurged_erasures` was about 10 of 40.

**Cause.** Only the registry of the first virtual node is served. The alerts on forks, missing values and blocked copies, and `domicile_rejoining_replicas`, had the same
gap.

**Fix.** Those metrics combine all virtual nodes of the process. A label was rejected, since it would change every existing query.

**Test.** `TestMonitoringShowsEverythingThatHoldsBackThePurge`.

**Cost.** They are NaN while a virtual node starts.
