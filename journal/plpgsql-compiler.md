# PL/pgSQL: own statement parser, whole-body compilation, linear probing

## Parser

The plan was `pg_query.ParsePlPgSqlToJSON`. Trying v6.2.5 showed that its output cannot be compiled:

- `RETURN NEXT a` for a plain variable comes back as `RETURN NEXT` with no operand.
- `t.id := 2` for `t riders%ROWTYPE` fails with `"t.id" is not a known variable`.
- It compiles every routine as if it returned void, so a missing or forbidden `RETURN` operand passes.

PL/pgSQL's statement grammar is small, so `parse.go` parses it by recursive descent over the tokens of
PostgreSQL's scanner, and hands each expression and SQL statement to PostgreSQL's parser.

The `plpgsql_*` scripts in `internal/sql/testdata` were also run on PostgreSQL 15. Rows, notices and
SQLSTATEs were equal, with these exceptions: calling a procedure as a function, or the reverse, with
arguments that PostgreSQL does not match gives 42809 here and 42883 there; and an output argument of CALL
may have another type than its parameter here. Some messages and hints are worded differently.

## When errors are reported

The gateway needs a statement's effects and its personal types before it runs, so a body is compiled
whole. PostgreSQL resolves names only when it reaches a statement. To match it, a statement that does
not compile becomes one that fails when reached, and the caller then depends on the whole catalog.
Syntax errors, unsupported features and personal type errors fail at once. That let a personal literal
reach the log in a statement whose table did not exist yet, so a body with a literal must now compile when it is created.

Routines are compiled for each distinct calling statement, not shared. That needs no lock and no
invalidation between cache entries. With recursion the effects of a callee are unknown at its call, so
linking repeats until they stop growing.

## Records

Fixing a record's fields at its first INTO would refuse the common use of one record for several loops.
Each INTO or FOR therefore gives it a shape with its own slots. A reference compiles against the closest
earlier shape, and a run-time check gives 0A000 if another path was taken.

## Probing

Forking at each branch would cover every path but is exponential. Instead each skipped arm, and each
rest of a statement list after a jump or an error, is probed once for each real call, and calls inside a
probe share those marks. A skipped arm may be an endless loop, so a probe has 16,384 steps. What this
misses (a key that depends on a variable assigned in a skipped arm, a later iteration of a loop) costs a
retry, never a wrong result.
