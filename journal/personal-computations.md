# Personal computations and the personal type check

## Problem

A replica must replay `WHERE name = $1` without either value, and a literal that meets a personal value must
never reach the public log, however indirectly it gets there.

## Naming a computation

The memo maps (site, inputs) to an outcome.

- Numbering the sites of a statement needs an identity for each statement, routine and default, and the same
  numbering in every compilation.
- Hashing the computation's operators and types needs neither. Constants are inputs, so the hash covers no value,
  and two equal computations may share an outcome because they are the same function. This is the choice.

## Finding the personal parameters

Marking only the direct operands of a personal operator misses `INSERT ... SELECT s FROM (VALUES ('Alice')) v (s)`.
So each register records the expressions that flow into it, and marking follows them through subqueries, set
operations, aggregates and routine arguments. Marking changes the types of nodes that are already bound, so the
statement is bound again until no parameter changes. The last pass starts from the final types, as a replica's does.

Marking stops at AND, OR, NOT, null tests and CASE conditions. Otherwise the key in `id = $1 AND name = $2` would
be personal, and the lookup a scan.

## What other regions learn

The personal conjuncts of one filter form one branch, so they disclose one bit, and they run after the shared
conjuncts. In inner joins they wait for the last join unless they are a lookup or join key: a row of another home
that a join rejects must not fail the statement with 42501.

Outcomes from abandoned attempts and from probes of untaken branches are left out of the memo. A probe could
otherwise publish a `domicile.disclose` that the transaction never executed.

## Comparisons with shared data

**Wrong guess.** That a branch discloses one bit. The memo holds the shared inputs of each branch, so a join with a table
of zip codes published the zip code, and a table of digits a phone number, for a role without `domicile_disclose`.

| Option | Why not, or why |
|---|---|
| Require the privilege for a condition with a shared operand | Misses a shared value that first passes through a personal variable, argument or column |
| Require it for any statement that both mixes and branches | Refuses `SET age = age + total WHERE phone = $1`, and misses two statements |
| Mark each reference that derives from shared data, at run time | Chosen. It follows copies for free, and is a function of the memo, so replicas check it at the record's position |

The view has no run to observe, so it uses the second option and may list too much. The refusal is raised after the statement.
Nullness, a SQLSTATE and a unique violation are outcomes too: `nullif(a, b) IS NULL` has no branch on a personal value.

## Repeated values

`VALUES ('4111...', right('4111...', 4))` logged the number, since each literal is classified alone. Sharing one parameter
between equal literals in the parser would miss bound parameters, other spellings and other statements, and would make `id = 42` personal
beside `age = 42`. So the gateway compares the bound values just before it sequences a transaction, declares the
repetitions personal, and repeats the dry run. The type check then decides what is refused.

- An interactive transaction has already returned results, whose digests hold references or the value itself. It keeps a second, private digest over plain values, and
  renews the public one if that matches.
- A fixed minimum length cannot tell coincidences: 100,000 rows with IDs and zip codes always have one. The test weighs a value's entropy against the number of pairs.
- The comparison costs 4 us and 11 allocations for `request_trip`, at the gateway only (`BenchmarkConcealRepeatedValues`, shared machine). A transaction without personal values skips it.

## Integers and decimals

`age / 2` and `age / 2.0` had different programs. Running the client's types at the gateway and other types on replicas fails because
casts change which computations exist. Typing numbers at run time would touch every numeric function. Instead both are declared
numeric, and one hidden personal argument says which operations are on integers. Two compilations are compared call by call, and a number
keeps its type where they would differ otherwise, as in `power`, which returns a float for integers.
