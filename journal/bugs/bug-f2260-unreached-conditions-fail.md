# F2260, F2261: a condition fails although its guard rejects the row

- **Status:** Fixed before cluster version 6 was released.
- **Found by** comparing handwritten queries with PostgreSQL and with `2bd654c9`, in both of which they succeed.
- **F2260:** `WHERE $1 !~ '^\d+$' OR id = get_owner($1)` failed. A scan computes the keys of all alternatives first, and ignored the errors only of operands without a routine or a subquery.
  It now ignores those too, and widens the span, so that the filter raises the error if a row reaches that operand. A statement that computes with personal values still fails, since continuing would be a branch on them.
- **F2261:** `WHERE is_number AND b::int > 0` on a union or a grouped view failed, because only the cast moved to the table. A condition that may fail now stays above a `HAVING`, and behind an earlier condition that stays.
  A plain subquery still takes it, as in earlier versions, because it may be the key of an expression index.
- **Left as it is:** An `EXISTS` that becomes a list of keys applies its own conditions to all rows of its table, as PostgreSQL's semi-join does. [F2271](bug-f2271-unreached-subquery-reads-its-homes.md) removed subqueries and routines from the keys of an `OR`.
- **Test:** `difftest/testdata/version6/guarded_conditions.sql`.
