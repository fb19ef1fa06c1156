# F203: an election gave 55P03 to statements that waited for a migration

- **Found by** the `records` tester.
- **Symptom:** A pause of one zone for 2 s refused the waiting reads of the other zones.
- **Cause:** The threshold for a cut was compared with the whole wait, not with the silence.
- **Fix:** It is compared with the time since the outcome was last reachable.
- **Test:** `schemachange.TestOnlyALongSilenceEndsTheWaitForAStage`.
- **Elsewhere:** The wait for the read index gave 55R01 for the same reason (`TestShortSilenceDoesNotEndALongWaitForTheReadIndex`).
