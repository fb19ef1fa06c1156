# F952: a `COPY` that overlaps a converting `ALTER COLUMN TYPE` gets 22P04

- **Status:** Open.
- **Found by** the tester of clients.
- **Symptom:** That code blames the input, so nothing retries it, and `domicile import` exits at a valid line. No row is lost.
- **Cause:** `StartsWithColumnsOf` compares `catalog.Column.Field`, which a conversion changes.
- **Possible fix:** Compare attribute numbers, which a conversion keeps.
- **Tried:** Comparing attribute numbers instead of stored fields, so that the buffered text is parsed as the new type. That bypassed a `USING` expression silently ([F1614](bug-f1614-copy-bypasses-using-expression.md)), and was undone. The catalog does not record whether a conversion had one.
- **Test:** The expected failure `F952`.
