# Cursors and COPY ran another query than the client wrote

**Found by.** The `clients` and `sql` testers.

**Symptom.** `DECLARE` and `COPY (query) TO` with `(a OR b) IS NULL` returned other rows than the query. `COPY FROM` stored 1
minute for 90 in an `interval minute` column.

**Cause.** The inner query was deparsed from its tree, which omits needed parentheses. `COPY` parsed a field without its column's
modifier.

**Fix.** The query is cut from the statement's tokens, and nothing deparses any more. `COPY` parses intervals and their arrays
with the modifier.

**Test.** The suite `cursors` in `difftest`, and `TestCopyMatchesItsStatement` in `e2e`.

**Cost.** None.
