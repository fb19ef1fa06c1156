# A short cut of an uninvolved region discarded an index build

- **Found by** the `concurrency` tester.
- **Symptom:** `CREATE INDEX` in eu got 55R01 for eu, after br had been cut off for 3 s.
- **Cause:** any node discarded a change if it did not hear the change's region. The cut-off side's request arrived at the heal.
- **Fix:** silence counts only if the region has also left the view. Otherwise the change must have expired in `world`, and have stayed so for four polls at which that home was current.
- **Tests:** `TestSilenceOfAViewMemberDiscardsNoChange` and `TestGatewayMayRenewItsChangeAfterAnOutageOfWorld`.
- **Cost:** the committed change of a gateway that has stopped is published about 2 s later.
