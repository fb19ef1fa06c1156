# F217: a deferred call failed for good after three waits

- **Found by** `domicile check --seed 9301 --duration 150s --purge-deadline 12s --max-fault-duration 20s`, in one run of three with that seed.
- **Symptom:** us deferred a call to eu while eu had lost two zones, and was cut off just after their return. 81 s later the call was `failed` with 57014, and never ran.
- **Cause:** A timeout counted against the call whenever its queue's homes were reachable afterwards. A call can also wait for rows or definitions that depend on a third home. What this one waited for was not traced.
- **Fix:** A timeout counts only if the routine was running for at least half of the attempt.
- **Test:** `TestOnlyLongSleepsMakeATimeoutFinal`.
- **Cost:** A call that only ever waits is retried without limit.
