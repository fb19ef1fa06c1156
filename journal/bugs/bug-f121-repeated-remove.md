# F121: a repeated `member remove` exited 0 before the data had moved

**Found by** the `operator` tester.

**Symptom.** The receiving node stopped before its copy, and the repeated command succeeded.

**Cause.** The command waited for a node that is down only if the newest placement had moved a virtual node there. The purge report of the old node had made a newer one.

**Fix.** Each member records the placement that last moved a virtual node to or from it. The command waits for the moves since then.

**Test.** `TestRepeatedRemovalWaitsForAReceiverThatIsDown`.

**Cost.** A repeated command also waits for a receiver that went down after its copy.
