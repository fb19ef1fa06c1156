# F1945: Rails misreads defaults, because the catalog shows them as written

- **Status:** Fixed, from cluster version 5 on.
- **Found by** the tester of clients and SQL.
- **Symptom:** Rails saw no default in `current_timestamp` or `0::int`, and took `'INV-' || nextval('s')::text` for a literal.
- **Cause:** It matches PostgreSQL's spelling, which the catalog had only for a bare string or boolean.
- **Fix:** The catalog shows keywords such as `CURRENT_DATE` in upper case, an operator in parentheses, and a constant that is cast to its column's type as a bare one.
- **Test:** The suite `definitions` in `difftest`.
