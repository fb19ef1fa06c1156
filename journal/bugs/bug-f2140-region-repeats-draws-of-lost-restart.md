# F2140: after `recover`, one region repeats the values that another drew after a lost `RESTART`

- **Status:** Fixed, for as many lost draws as the skip of [F427](bug-f427-sequences-repeat-lost-draws.md) covers.
- **Found by** the tester of the last fixes to recovery.
- **Symptom:** The lost commits restarted a sequence at 1,000,001, and us drew five values. After `recover eu,us`, eu drew the same five.
- **Cause:** Each region skips only the draws in its own chain of the backup. The lost counter divided its ranges among the regions differently from the surviving one, so the draws of us lie in a range of eu.
- **Fix:** Every chain has the lost `RESTART`, so a region computes the values that each other region would have drawn from it, with the count that F427 assumes. It skips past them only if the surviving counter gives it any of them, so a `RESTART` that kept the division costs no range.
- **Rejected:** us could publish its exact last draw in a global write. eu would then have to refuse draws until every other region has read its backup, without knowing which of them were recovered.
- **Test:** `TestRecoverySkipsTheDrawsOfAnotherRegionFromALostRestart`.
