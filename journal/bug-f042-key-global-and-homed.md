# F042: one idempotency key committed a global and a homed write

- **Found by:** the `known` tester.
- **Symptom:** Two concurrent writes with one key both committed.
- **Cause:** The global write only read the region's claims before it was sequenced, and the homed write could not see the global claim before its era.
- **Fix:** Just before its submission, a global write reserves the key in the claim's row of the region's home. A homed claim then gets 55P03, and 23505 once the era has begun. A definite failure removes the reservation. No timeout does, since a cut-off region cannot know the outcome. A duplicate global write now also waits for its original's era before it reports 23505.
- **Test:** `TestTransactionNeedsOnlyTheHomesThatItUses`.
- **Cost:** One local write before each global write with a key. If its gateway dies or reports 40003 and it aborts, only a global write can use that key until it expires.
