# F857: a dump loads a child before the subject that references it

- **Status:** Fixed.
- **Found by** the tester of connectors.
- **Symptom:** About half of the restores of such a schema failed with 23503.
- **Cause:** `pg_dump` orders the rows of linked tables by all their foreign keys, and breaks a cycle by OID.
- **Fix:** A key that is added after the rows shows no referenced table if it is part of such a cycle.
- **Test:** `TestDumpRestoresErasedRowsCyclesAndPublications`.
