# One erased NOT NULL value blocked DDL and upserts

- **Found by** the `privacy`, `sql` and `histories` testers.
- **Symptom:** after an erasure, `CREATE INDEX`, other validating DDL, and upserts or key changes of the erased row got 23502.
- **Cause:** a pass over existing rows checked every `NOT NULL` column, and so did an update that rewrites the whole row.
- **Fix:** a personal column that was `NOT NULL` before is checked only if the statement assigns it.
- **Tests:** `TestErasedValueBlocksNoDDLOnOtherColumns` and `TestErasedValueBlocksNoUpdateOfOtherColumns`.
- **Cost:** none.
