# F019: session state came from a discarded attempt

- **Found by:** the `sql`, `clients`, `histories` and `concurrency` testers.
- **Symptom:** After an internal retry, `currval` and `lastval` returned, and routines committed, IDs that no row had. Locks were taken twice or leaked, and `set_config` was skipped.
- **Cause:** Results were memoized by call number, in the oracle and in the session, while effects were applied once, by whichever attempt came first. A replay that made fewer calls than its dry run was not noticed at all.
- **Fix:** Each attempt makes all its calls anew, into a `functionLog` that can be rewound. Only drawn values and sleeps are reused. A replay reports how many calls it made, and the session keeps exactly those. The dry run at `COMMIT` starts from the transaction's first `currval`, may draw differently, and gets 40001 if locks, settings or `setval` would differ.
- **Test:** `TestDiscardedAttemptLeavesNoSessionState`.
- **Cost:** Memory for one log entry for each call. That 40001 is new.
