# F1944: a new slot does not wait for another home's truncation of its table, if the foreign key has been dropped since

- **Status:** Fixed. It came with the fix of F1684, which no release has.
- **Found by** the tester of clients and connectors.
- **Symptom:** A lagging slot of eu sent a truncation that named a referencing table of us, and so removed the rows that a later slot of us had sent.
- **Cause:** The sender follows the foreign keys at the truncation, and the waiting slot followed those of its own catalog.
- **Fix:** `TRUNCATE` stores the homes of the truncated tables that each one references, and keeps those of earlier truncations.
- **Limits:** It stores nothing while the cluster has no publication.
- **Test:** `TestNewSlotAwaitsATruncationWhoseForeignKeyWasDropped`.
