# The work budget

## Problem

A step was a statement, a row, or a KiB of a function's arguments. `power(1.0001, 10000)` took 0.2 ms and counted as one, so the limit of
20,000,000 steps allowed an hour. Reconnaissance did not protect the replicas either: a loop whose bound is in a row can be short in the
dry run and long at its position. Variables were not counted as memory, so 200 nested calls on a 15 MB string took 3.9 GiB.

## Decisions

**Charge a large value where it is produced.** The alternative was a charge in each operator that compares, sorts, hashes or aggregates,
which are a dozen places and would miss the next one. A read of a column or variable of unbounded type now tests one length. Subscripts
and `cardinality` are exempt, or a loop over an array would be quadratic in steps.

**Functions report what sizes do not show**: the comparisons of `LIKE`, the compilation and transitions of a regular expression, and the
precision of a series. The cost of compiling must not depend on the process's cache, so each execution keeps its own set of paid patterns.

**A replay may take two to four times the steps of its dry run**, and at least 65,536. It then aborts as a stale guess, so only the gateway
meets the real cost, under its timeout. The limit is a power of two in one byte.

**Memory is measured, not tracked.** After each 16 MiB of computed values, the evaluator adds up its value stack, which holds all variables,
registers and arguments. I first designed counters at each assignment, call and subquery. They needed five hooks, and still missed the
left operand of `repeat(...) = f(n - 1)`. A value counts once for each slot that holds it: whether two slots share memory could differ between replicas.

## Calibration

`go test ./internal/sql -run '^$' -bench StepDuration -benchtime 3x`, one run on a busy machine, in ns for a step:

| Operation | ns | Operation | ns |
|---|---|---|---|
| Integer power | 616 | `LIKE` with backtracking | 356 |
| Fractional power | 1,255 | Regular expression: match, compile, replace | 359, 74, 183 |
| `ln` and `exp` with hundreds of digits | 186, 281 | Long texts: compare, sort, group | 1,134, 650, 260 |
| 42,000 digits: multiply, divide, format | 79, 207, 209 | `upper`, `reverse`, `btrim` | 481 |
| Parse 100,000 digits | 1,398 | `jsonb` | 2,420 |

The figures include the statement's compilation and its variables' initialization, which is most of the 42,587 ns of the expression of 10,000 terms.
So the limit is now about a minute of work in the worst case, and the gateway's 10 s timeout usually comes first.

## Wrong guesses

- One quadratic formula would do for all inexact powers. It charged `power(1.5, 200000)` 3,400,000 steps for 6 ms, because that is repeated squaring.
- Hashing a key is as fast as comparing it. Encoding it made a step of `count(DISTINCT s)` take 7,600 ns, so hash tables charge for their keys.
- Counting sizes bounds memory. `left(repeat('x', 10000000), 1)` is one byte that retains ten million, so a small result is now copied out of a large argument.
