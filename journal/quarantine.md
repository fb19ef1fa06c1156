# Quarantine

## Problem

In a cut-off region, a local transaction that touched a row in doubt was sequenced, waited for the heal, and
blocked its own writes in turn.

## Choice

Each node publishes the blocked writes as a footprint, and the gateway tests a record's final footprint against
it. Carrying the mark on reconnaissance reads was rejected without being built: they skip inserts, blind writes
and widened spans.

For bounded adds the quarantine holds the sums of the blocked bounds and no row. The dry run applies them to its
own fresh guess, so the test for ambiguity does not age with the 50 ms interval.

A conflict first only delays the transaction, unsequenced, so that an election in another home causes no errors.
The short overdue threshold applies only while a home is silent. Otherwise a hot row that a slow region writes
continuously would always be quarantined, and its local writers would starve.

## Measurements

Three regions, 300 transactions a second, eu cut off for 30 s, one run each on a busy machine.

| | Riders | Pending on eu-a-1, start and end of the cut | Local writes of eu refused with 55P03 |
|---|---|---|---|
| Without | 30,000 | 6, 8 | |
| With | 30,000 | 7, 7 | not counted |
| With | 60,000 | not sampled, 6 | 0 |
| With, two nodes in a zone | 60,000 | not sampled, 6 | 0 |

The two runs with 60,000 riders (`domicile bench --rate 300 --duration 40s`) left 5 and 4 unknown outcomes.

At this rate the reference workload rarely touches a row in doubt other than by a bounded add or a read, so it
barely exercises the quarantine. `internal/test/e2e/quarantine_test.go` covers the refusals.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Quarantine

A cross-border transaction is overdue if it is undecided 500 ms after its position while some home is silent, or
3 s after it otherwise. Every 50 ms each node then tells its zone which rows and spans the overdue transactions
may write, with those of all transactions that wait for them.

| A new transaction | Result |
|---|---|
| Touches no quarantined row | Runs |
| Only adds to a row on which only bounded adds are pending, and its guard and CHECK come out the same whichever of them commit | Runs |
| Any other read or write of a quarantined row, or of a range that contains one | 55P03 |

So a well-funded account keeps paying and receiving through a cut, but its balance can be read only in mode
`stale`. 55P03 comes at once when the quarantine is 1.5 s old and some home has been silent for as long.
Until then, and after the heal, the transaction waits unsequenced, within its `statement_timeout`. A transaction
that also needs an unreachable home gets 55R01.

### Limits

- A transaction that is sequenced before its rows are quarantined waits like the one in doubt, and gets 40003 at
  its timeout. So does an add that concurrent adds make ambiguous.
- The bounded adds of a pending transaction with more than 4,096 keys quarantine their rows like other writes.
- The rows of a node that is down are not quarantined in its zone. Reads of them get 55P03 after 1.5 s.

Measured fault behavior has the share of refused transactions in a cut, and
Monitoring the metrics of both kinds of refusal.
