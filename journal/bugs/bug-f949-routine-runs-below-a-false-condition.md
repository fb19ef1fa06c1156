# F949: a routine in a subquery's output runs although the outer condition is false

- **Status:** Open.
- **Found by** the tester of admitted limits.
- **Symptom:** With an uncorrelated, false `EXISTS` outside, the query returned nothing, and committed the routine's write for every row. PostgreSQL 15 makes no call, though its manual leaves the order open.
- **Cause:** `pushIntoVolatileItems` moves only the conditions that read the subquery. F332 records a fix that was reverted.
- **Possible fix:** Give 0A000 if a subquery has side effects and an outer condition cannot move into it.
- **Test:** The expected failure `F949`.
