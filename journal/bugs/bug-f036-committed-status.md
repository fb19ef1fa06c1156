# F036: a read lacked a write whose status was committed

- **Found by:** the `clients` and `histories` testers.
- **Symptom:** Another connection, or the `BEGIN` block that had polled, did not see the write.
- **Cause:** `committed` only raised the asking session's token.
- **Fix:** The status is `pending` until the region's frontier covers the position. It then advances the running snapshot. If that has been read from, the next read gets 40001.
- **Test:** `TestLocksAndStatusAfterAnUnknownOutcome`.
- **Cost:** `committed` comes up to one era delay later. In a region without a quorum the status stays `pending`.
