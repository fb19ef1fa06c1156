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
