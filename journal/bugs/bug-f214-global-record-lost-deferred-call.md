# F214: a global transaction committed and lost its deferred call

- **Found by:** the `ledgers` tester.
- **Symptom:** Of two concurrent updates of a `global` table, the second crossed a threshold, called `domicile.defer` and committed. The call never ran.
- **Cause:** Its dry run had not taken that branch. A global replay refused only reads of homed keys, and `defer` writes without reading, so the queue's row was stored among the global rows.
- **Fix:** A global replay that ends with any homed write is a stale guess. The retry then gets 0A000, as it does without concurrency, or is staged if it has DDL. Programs before version 3 replay as they did.
- **Test:** `TestGlobalReplayCommitsNoHomedWrite`.
- **Cost:** One more pass over a global record's writes. Calls that an earlier release has lost are not recovered.
