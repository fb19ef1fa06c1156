# F1689: a periodic `TRUNCATE` keeps default subscriptions from copying any table

- **Status:** Open. No fix was attempted. It is what remains of F1570.
- **Found by** the tester of clients and connectors.
- **Symptom:** Three regions had a subscription each, into one database, and a job truncated one table every 3 s. After 100 s the other tables were not copied, and a slot lagged by 50 s.
- **Cause:** A synchronization's slot waits for the other homes to confirm the truncations of all tables, while its worker holds a lock that they may need.
- **Possible fix:** Wait at `COPY`, and only for the table that it names.
- **Test:** The expected failure `F1689`.
