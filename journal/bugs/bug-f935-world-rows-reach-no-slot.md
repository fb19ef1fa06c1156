# F935: rows of home world reach no slot

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the admitted limits.
- **Symptom:** `pg_publication_tables` lists the table, and no slot sends the row.
- **Cause:** A slot follows the home of its gateway, which is a region.
- **A fix needs:** A slot of home `world`, with an option that selects it. Refusing the publication would exclude every table with a `region` column, and refusing the write would let a consumer fail commits.
- **Test:** The expected-failure case F935.
