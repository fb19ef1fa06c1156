# F1102: after a failed migration, the next added column shows hash buckets

- **Status:** Fixed.
- **Found by** the tester of client histories.
- **Symptom:** A unique index on a personal column failed in a transaction that also truncated the table. A later `ADD COLUMN` showed the buckets of those values instead of its default.
- **Cause:** A discarded change keeps its fields allocated, but took them only from tables of its final catalog. The build of a truncated or dropped table continues as a dropped validation.
- **Fix:** From cluster version 5 on, the fields of dropped validations stay allocated too.
- **Test:** `TestDiscardedChangeKeepsTheFieldsOfARemovedTable`.
