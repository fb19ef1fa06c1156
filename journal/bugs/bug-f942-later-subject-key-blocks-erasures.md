# F942: a subject key that is declared during a continuous backup blocks erasures

- **Status:** Open.
- **Found by** the tester of admitted limits.
- **Symptom:** After one row of the table was archived, the declaration succeeded. Every erasure in the subject table then got 40003 and stayed pending, even for a subject without such rows. A restore returned the values that reads showed as NULL.
- **Cause:** `markUnboundOwners` waits until the table is encrypted again, which never happens to archived changes. Only deleting the backup ends the wait.
- **Possible fix:** Refuse the declaration with 55000 while such a backup exists, or destroy the keys of the owner's rows through their own subjects.
- **Test:** The expected failure `F942`.
