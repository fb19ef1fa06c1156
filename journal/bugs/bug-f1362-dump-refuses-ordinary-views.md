# F1362: `pg_dump` fails for ordinary views whose table has gained a column

- **Status:** Fixed.
- **Found by** the tester of the fixes to restores.
- **Symptom:** 0A000 for a whole row of an outer-joined table, for `ORDER BY` an output column with the name of a table, and for a `*` over a join with `GROUP BY` or schemas.
- **Cause:** That of [F1353](bug-f1353-dump-refuses-count-of-rows.md), which has the fix.
- **Test:** `TestDumpKeepsTheMeaningOfDefinitions`, the views from `counted` to `with_schemas`.
