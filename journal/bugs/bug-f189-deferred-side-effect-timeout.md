# F189: an outage made a deferred call with a lock or a setval fail for good

- **Found by:** the `records` tester.
- **Symptom:** After a fault of 40 s, committed calls were `failed` with 57014.
- **Cause:** A timeout counted against the call if its homes seemed healthy. Its wait for `world` or the global log was not considered.
- **Fix:** It does not count if one of the attempt's writes for a lock or a sequence has taken over 2 s.
- **Test:** `TestDeferredCallOutlastsAStalledSideEffect`.
- **Cost:** While those writes stay that slow, a call that is too long by itself is retried too.
