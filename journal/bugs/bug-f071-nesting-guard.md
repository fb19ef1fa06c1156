# A statement passed the nesting guard and crashed the node

**Found by.** The `stress` tester.

**Symptom.** `SELECT 1 end, 1 case UNION ...`, 60,000 times, overflowed the stack of the C parser.

**Cause.** `estimateDepth` took the column labels `case` and `end` for brackets, and counted each `UNION` in one of its own. It
also took a keyword after the name `as` for a name, so `1 AS as UNION` and `t.as JOIN` were not counted.

**Fix.** The joins and set operations of a `CASE` bracket count in its parent, and a keyword that is used as a name no longer
affects the next token.

**Test.** `TestNestingIsBounded` in `parser`.

**Cost.** Logged statements and routine bodies must still parse. So they are also accepted if they pass the old estimate and have at
most 11,000 levels. The decoder of trees has always failed at 10,000, and the C parser overflows at about 30,000.
