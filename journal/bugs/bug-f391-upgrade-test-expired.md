# F391: the upgrade test failed a day after its archives were written

- **Found by** a developer, while working on [F367](bug-f367-reused-table-oid.md). It is a bug of the test.
- **Symptom:** `TestUpgrade` expected 23505 for the archive's idempotency key, and got no error.
- **Cause:** The claim had expired after its 24 hours, as documented.
- **Fix:** Both released builds wrote their archives again, with the longest `idempotency_key_lifetime_s`, which is 68 years.
- **Review:** The `migrators` tester confirmed that both archives fail without the program versions. It also found that the row of the archive's erasure expires after 48 hours, which would have failed some runs. The test now requires that row only while it must exist, and always that no erasure is pending.
