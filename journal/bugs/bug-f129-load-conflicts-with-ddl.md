# F129: `pgbench -i` conflicts with unrelated DDL, and a boolean default reflects as text

- **Found by** a comparison with the previous release.
- **Symptom:** The load got 40001 at its commit whenever another connection ran DDL. A boolean's `DEFAULT 'true'` reflects with its quotes, unlike in PostgreSQL.
- **Cause:** The catalogs showed a default as written. A staged change applies to one version of the whole catalog.
- **Fix:** A quoted boolean or number is parsed, and shown as in PostgreSQL. After other DDL, the commit runs its own DDL again on the new catalog, and its homed record verifies the other statements (`gateway/schema_rebase.go`). A first attempt ran the rows again too, and starved beside one DDL statement every 1.5 s.
- **Test:** the suite `rewrites` in `difftest`, and `TestTransactionFormsGetOnlyTheirErrors`.
- **Cost:** Up to eight more global records. After those, or a savepoint, a personal result, `setval`, `set_config`, an advisory lock, or a fill or validation inside the transaction, a block gets the documented 40001.
- **No known issue remains:** The manual of `bd2cc5f` gives 40001 to any such block beside other DDL.
