# An empty COPY left its idempotency key set

**Found by.** The `histories` tester.

**Symptom.** The session's next write claimed the key.

**Cause.** A `COPY` without rows never reaches the gateway, which reported the use of a key.

**Fix.** `COPY FROM` ends the key when it starts, as a part of [the fix for failed writes](bug-f003-key-outlives-failed-write.md).

**Test.** `TestIdempotencyKeyScope` in `e2e`.

**Cost.** None.
