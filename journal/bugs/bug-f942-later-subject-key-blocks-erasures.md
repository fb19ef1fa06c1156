# F942: a subject key that is declared during a continuous backup blocks erasures

- **Status:** Open.
- **Found by** the tester of admitted limits.
- **Symptom:** After one row of the table was archived, the declaration succeeded. Every erasure in the subject table then got 40003 and stayed pending, even for a subject without such rows. A restore returned the values that reads showed as NULL.
- **Cause:** `markUnboundOwners` waits until the table is encrypted again, which never happens to archived changes. Only deleting the backup ends the wait.
- **Possible fixes,** neither implemented:
  - Refuse the declaration with 55000. DDL is replayed from the log, so it cannot read whether a chain has values of the table. It would have to refuse every declaration on an existing table during a continuous backup, also those that work, such as a migration that creates a table and adds its key afterwards.
  - Destroy the keys of the owner's rows through their own subjects. That needs an index from each owner to the rows and positions that it had before the declaration, which one pass over the chain could build. Deleted rows and columns that were filled later may have no owner, as in an ordinary backup.
- **Test:** The expected failure `F942`.
