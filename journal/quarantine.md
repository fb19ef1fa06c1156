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
