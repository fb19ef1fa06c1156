# F232: four small differences from PostgreSQL

**Found by** the `connectors` tester.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A CSV `COPY` dropped a last row `\.` without a line ending | The decoder took it for the end marker | In CSV the marker needs a line ending | `postgres_compatible.txt` of `pgwire` |
| `SELECT f(2) ... ORDER BY f(2)` called `f` again, and returned that result | The two literals became different parameters | They share one, as for `GROUP BY` | `rewrites` in `difftest` |
| `RAISE NOTICE '%', ''` lacked the mandatory message field | `pgproto3` omits empty fields | It is appended | `TestEmptyErrorMessageHasItsField` |
| `ON UPDATE RESTRICT` let 1.0 become 1.000 | Keys were compared by value | Their text is compared too, from program version 3 | `rewrites` |

**Cost:** A query with a function call in its targets, and a call with a literal in `ORDER BY`, is parsed each time that its literals change.
