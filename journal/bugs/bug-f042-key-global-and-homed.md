# F042: one idempotency key committed a global and a homed write

- **Found by:** the `known` tester.
- **Symptom:** Two concurrent writes with one key both committed.
- **Cause:** The global write only read the region's claims before it was sequenced, and the homed write could not see the global claim before its era.
- **Fix:** Just before its submission, a global write reserves the key in the claim's row of the region's home. A homed claim then gets 55P03, and 23505 once the era has begun. A definite failure removes the reservation. No timeout does, since a cut-off region cannot know the outcome. A duplicate global write now also waits for its original's era before it reports 23505.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** One local write before each global write with a key.

## Regression: 57014 left the key reserved

- **Found by:** the `sessions` tester.
- **Cause:** A reservation with an unknown outcome was forgotten, and the removal ran under the expired timeout.
- **Fix:** Each of the two writes gets at least a second. If its outcome is still unknown, or the removal fails, background work learns the outcome and removes the reservation once.
- **Test:** `TestValidRequestsGetNoSpuriousError`. No test forces the background removal.
- **Cost:** A keyed global write could outlast its `statement_timeout` by 2 s, until [F640](bug-f640-request-outlasts-timeout.md) left all of that time to the background work.

## A reservation outlived a global write that had aborted

- **Symptom:** After 40003 or the gateway's failure, homed writes with the key got 55P03 until it expired.
- **Fix:** Such a write first revokes the key's earlier reservations in the global log. Either their write has committed there, which gives 23505, or it no longer can.
- **Test:** `TestKeyOfAnAbortedGlobalWriteIsReusable` and `TestRevocationLetsOnlyOneKindOfClaimCommit`.
- **Cost:** One global write for that homed one. A cut-off region still gets 55P03, up to 1.5 s later.
