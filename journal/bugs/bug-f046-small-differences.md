# Smaller differences from PostgreSQL

**Found by.** The `sql`, `clients` and `drivers` testers. Programs before version 3 keep the old results.

| Symptom | Cause | Fix |
|---|---|---|
| `array_agg(DISTINCT x)` was unsorted | Duplicates are found by hashing | It and `string_agg` also sort |
| `r IS NOT NULL` ignored the fields of a subquery's row | Only constructors were expanded | Other records are tested at run time |
| `r IS NULL` got 55000 for an unassigned record | Every use needed a shape | A null test does not |
| `nullif(date, timestamp)` was a timestamp | Both were converted for the comparison | The result is the unconverted value |
| A routine `concat(text, text)` was never called | Built-in functions resolve first | `CREATE` refuses it as overloading. Preferring it would make every plan depend on the absence of routines |
| `ADD CONSTRAINT c ..., DROP CONSTRAINT IF EXISTS c` left none | Actions ran in written order | They run in PostgreSQL's order |
| A volatile function in the `FROM` of a correlated subquery ran for each outer row | It had no cache | It runs once |
| A block saw no 27000 until `COMMIT`, and then 40001 | Reconnaissance left the test to the replay | On a snapshot it tests too |
| `GROUP BY (a + 1, b)`, and `::int8` against `::bigint`, got 42803 | Equal literals got different parameters | Rows are flattened, and type names compared unqualified |
| `N'abc'` and `FETCH FIRST +2 ROWS` failed | Lifting changed how they parse | Their tokens are replaced too |
| `RETURN QUERY` rounded 1.5 to 2 | It converts as an assignment does | Any other type gets 42804. A routine that an earlier release stored may rely on conversions, so there only rounding does |
| `r::text` of an unassigned row variable was `(,)` | Only its fields had slots | A slot records the first assignment |
| `COPY` dropped the backslash of `\.` in a field | It was an ordinary escape | 22P04 |
| A resent migration got 42P01, not 23505 | It compiled before its key was checked | A missing name checks the key |
| A cancel during a long parse was lost | Each call of the gateway reset it | It lasts until the request is answered |
| A change of a row that a cursor had not fetched gave 40001 | The digest covered the whole result | It covers the fetched rows, unless the client has seen the end or an argument became personal at `COMMIT` |

**Test.** The suites `rewrites` and `migrations` in `difftest`, `interruption_test.go` and the scripts in `pgwire`, and
`TestSessionStatementsInAWholeTransaction` and `TestCommitVerifiesOnlyTheFetchedRows` in `e2e`.

**Cost.** Those two aggregates hold their distinct inputs until the group is complete. A block keeps 8 bytes for each row of an unfinished cursor.

**Regression.** The `protocol` tester found that after a failed `COPY FROM`, a cancel of the idle session failed its next
statement: the leftover CopyData or CopyDone counted as the start of a request. They no longer do
(`TestIdleCancelAfterMessagesOfAFailedCopy`).

The `expressions` tester found that `RETURN QUERY SELECT current_user` got 42804 for a column of type `name`, because that function returns `text` here.
The two types now match (`rewrites`).
