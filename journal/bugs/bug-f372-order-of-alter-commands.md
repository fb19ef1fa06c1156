# F372: the changelog omitted the new order of `ALTER TABLE`'s commands

- **Found by** the `applications` tester.
- **Symptom:** `ALTER TABLE t ADD c int NOT NULL DEFAULT 0, ALTER c DROP DEFAULT` worked on both releases, and now gets 42703.
- **Cause:** `0b71221` adopted PostgreSQL's order, which refuses that statement too, and gave no upgrade step.
- **Fix:** The changelog has the step. The order stays, so that a statement has PostgreSQL's effect. Logged statements of earlier releases replay in their own order.
- **Test:** None, since no code changed.
