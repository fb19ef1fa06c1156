# F889: any trigger on a table makes an upsert of the column's own reference fail

- **Status:** Fixed, except with a `BEFORE INSERT` trigger that reads the column with the reference.
- **Found by** the tester of privacy and access control.
- **Symptom:** With a trigger for `updated_at`, `INSERT ... ON CONFLICT DO UPDATE SET name = excluded.name` got 42501 for the column's current reference.
- **Cause:** The text of a reference was refused before the conflict was known, so that no trigger could disguise it.
- **Fix:** From cluster version 5 on, that happens only in the columns that a `BEFORE INSERT` trigger reads.
- **What remains:** Such a trigger runs before the conflicting row is known, and can change its key. Giving it the value of the row at the proposed key was rejected: an insert's trigger needs no
  `domicile_read_personal`, so it would compute on a stored value for a role that may not. In another region, where a client gets references, the trigger cannot have the value at all.
- **Tests:** `TestUpsertKeepsReferenceDespiteTriggers`, with both versions, `TestUpsertKeepsReferenceInAColumnThatNoTriggerReads`, and the expected failure `F889`.
