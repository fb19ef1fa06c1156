# Canonical text: copy tokens, do not deparse

**Problem.** A query must reach the logs without its literals and comments, and every replica must
compile exactly what the client wrote.

**Options.**

1. Replace constants in the tree and call `pg_query.Deparse`. This was the plan. In v6.2.5 the deparser
   drops parentheses that carry meaning:

   | Input | Deparsed |
   |---|---|
   | `(not a) is null` | `NOT a IS NULL` |
   | `(a or b) in (c)` | `a OR b IN (c)` |
   | `(a and b) between c and d` | `a AND b BETWEEN c AND d` |

   Each is valid SQL with another result, so all replicas would agree on a wrong answer.
2. Use the tree only to decide which constants are values, and copy the scanner's tokens with those
   replaced by `$n`. The grammar accepts a parameter wherever it accepts such a literal, `DATE $1` and
   `INTERVAL $1 DAY` included. A sign that the parser folded into a constant is dropped with it.

**Choice.** Option 2. It cannot change the parse. The price is that texts which differ in case, or in
white space next to an operator, get separate cache entries.

**Wrong guess.** That a string literal behaves like an untyped parameter everywhere. `INTERVAL '2' DAY`
gave `00:00:00`: PostgreSQL passes the modifier to the input function for a literal, but not for a
parameter. A statement's descriptor now says which parameters are literals.

**Equal literals** get separate parameters, since sharing one would publish that two personal values
are equal. The exception is the corresponding constants of an expression that GROUP BY or DISTINCT must
recognize in another clause. That let one of them be logged as shared, until the gateway
[compared their values](personal-computations.md#repeated-values).

**No cache for texts with literals.** A literal may be personal, and a cache would keep it past an
erasure. Such a statement pays for the scanner and the parser each time: 67 us for a one-row UPDATE
(`BenchmarkParse`, shared 32-core VM). Its compiled form is cached by canonical text. A Go lexer that
finds the canonical text without cgo is the next step for simple-protocol clients.

**A leak in the first version.** The type of a numeric literal was public, so other regions could tell whether
a personal literal was a 32-bit integer, a 64-bit integer or a decimal. A program now declares the type that the
context converts it to (`sql/public_form.go`). [The manual](../docs/personal-data.md#what-other-regions-learn) lists what remains visible.
