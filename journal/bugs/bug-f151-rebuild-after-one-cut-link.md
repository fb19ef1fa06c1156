# F151: one cut link got a serving node rebuilt

**Found by** the `operations` tester.

**Symptom.** With only eu-a-1 and eu-b-1 cut from each other for `rebuild_after_s`, eu-b-1 deleted its data and dropped its clients.

**Cause.** One watcher decided by its own connection. `--disk-destroyed` made the same mistake, and so could confirm purges that a running node had not made.

**Fix.** The hosts of the other replicas must fail to reach the node too, and no node of its zone may reach it.

**Test.** `TestNodeIsRebuiltOnlyIfNoOtherReachesIt`.

**Cost.** A rebuild starts up to 3 s later.
