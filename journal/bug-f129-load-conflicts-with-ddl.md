# F129: `pgbench -i` conflicts with unrelated DDL, and a boolean default reflects as text (partly fixed)

- **Found by** a comparison with the previous release.
- **Symptom:** The load got 40001 at its commit whenever another connection ran DDL. A boolean's `DEFAULT 'true'` reflects with its quotes, unlike in PostgreSQL.
- **Cause:** The catalogs showed a default as written. The 40001 is not traced.
- **Fix:** A quoted boolean or number is parsed, and shown as in PostgreSQL. The 40001 was not attempted.
- **Test:** the suite `rewrites` in `difftest`, and the expected failure `F129` in `knownissues`.
