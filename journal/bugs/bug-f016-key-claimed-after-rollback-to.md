# A key was claimed although ROLLBACK TO had undone its write

**Found by.** The `clients` tester.

**Symptom.** `BEGIN; SAVEPOINT s; SET LOCAL` of a key; a write that fails; `ROLLBACK TO s; COMMIT`. The retry got 23505, and
nothing was written.

**Cause.** `ROLLBACK TO` restored the setting, but not the copy of it in the gateway's transaction.

**Fix.** A savepoint also saves that copy, and whether the transaction has a write. A transaction whose writes were all undone
claims no key, even one that was set before `BEGIN`.

**Test.** `TestIdempotencyKeyScope` in `e2e`.

**Cost.** None.
