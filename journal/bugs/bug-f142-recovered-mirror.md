# F142: a recovered mirror never followed its home again

**Found by** the `operations` tester.

**Symptom.** Two replicas of eu's mirror of us lost their disks while the third had been down for 30 s. `recover` reported no loss, and eu could not read us again.

**Cause.** us had dropped the batches once eu reported them as mirrored. The recovered mirror skipped the gap, which only the lagging executor saw, and no copy of the rows began.

**Fix.** Every region keeps of a stream what any region keeps for one of its zones. A mirror reports that bound to the home, and the home passes the lowest on in its batches.

**Test.** `TestHomeKeepsTheBatchesThatAZoneAbroadLacks`. `TestTruncationWaitsForExecutorsAndMirrorsAndThenDeletesFiles` asserted the early truncation, and now expects it after the checkpoint abroad.

**Cost.** Each log keeps up to one checkpoint interval more, and `log_retention_s` more while a node is down anywhere. While two replicas of some rows are down, all regions
keep up to `region_retention_mib`. Personal sections are not kept longer.
