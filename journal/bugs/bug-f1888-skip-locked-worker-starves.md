# F1888: a `SKIP LOCKED` worker that also takes an advisory lock starves

- **Status:** Open. No fix was attempted. `a83b7af` has it too.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** Six blocks each called a routine that takes one job with `SKIP LOCKED`, and then `pg_advisory_xact_lock` on its ID. Some calls got 57014 after 10 s, while the others committed thousands of jobs.
- **Cause:** Not verified. The statement is repeated after each skip or newer snapshot, and each run pays a write to `world` for another key.
- **Test:** The expected failure `F1888`.
