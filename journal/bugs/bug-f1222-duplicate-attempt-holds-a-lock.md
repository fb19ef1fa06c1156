# F1222: a duplicate attempt on a committed deferred call holds its advisory lock

- **Status:** Fixed.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** The next calls committed the branch for a refused lock, although no two overlapped.
- **Cause:** The second zone's attempt reached the lock after the first had committed, and tested its queue entry only at its start.
- **Fix:** An attempt reads its entry before each acquisition, and again after it, and ends if that is gone.
- **Cost:** Two local reads for each lock of a deferred call. An attempt that passes the first read just before the other's commit still holds the lock for one round trip.
- **Test:** `TestDuplicateAttemptKeepsNoLockFromLaterCalls`.
