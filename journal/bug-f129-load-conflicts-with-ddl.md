# F129: `pgbench -i` conflicts with unrelated DDL, and a boolean default reflects as text (open)

- **Found by** a comparison with the previous release.
- **Symptom:** The load got 40001 at its commit whenever another connection ran DDL. A boolean's `DEFAULT 'true'` reflects with its quotes, unlike in PostgreSQL.
- **Cause:** Not traced.
- **Fix:** Not attempted.
- **Test:** the expected failure `F129` in `knownissues`.
