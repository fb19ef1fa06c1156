# F158: after ROLLBACK TO, session functions did not run

- **Found by:** the `histories` tester.
- **Symptom:** A repeated `pg_advisory_lock` or `set_config` returned its result and did nothing.
- **Cause:** The call number was rewound, but the memo kept the failed statement's results.
- **Fix:** That of [F019](bug-f019-discarded-attempt.md): a gateway never answers such a call from the memo.
- **Test:** `TestDiscardedAttemptLeavesNoSessionState`.
- **Cost:** None.
