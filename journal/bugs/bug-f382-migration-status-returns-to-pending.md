# F382: the status of a published migration returned to `pending`

- **Found by:** the `histories` tester. The fix of F315 caused it, so no release has it.
- **Symptom:** A migration got 40003, and was then `committed` on all nodes. Once an unrelated migration had been staged for 60 s, the first one was `pending` again.
- **Cause:** After the record's era had been dropped, `findEffectivePosition` took any stage of the oldest retained era for the record's own.
- **Fix:** It waits for a stage only if that began in the record's era or before. A later stage proves the publication, since there is at most one at a time. The token rises to that stage's position, which covers the publication as F315 requires. The other users of `loadRetainedEra` already compare the stage's start time with the claim's.
- **Test:** `TestMigrationStaysCommittedDuringALaterOne`.
- **Cost:** None.
