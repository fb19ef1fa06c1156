# The ledger workloads, and their baseline

## Problem

A hot account that numbers its own entries made `74db538` collapse, and no workload of `domicile bench` had that pattern.

## Choices

- Sums of request IDs for each account would be cheap to check, but each unknown outcome widens them, and a collapse has many. So the check reads every entry of the run.
- Declines and duplicates count as completed. As "unchanged" they would have no latency, and a third of `ledger-declines` would go unmeasured.

## Baseline

Regions eu, us and br with one node a zone, 2,400 calls a second, Zipf(1.05), 15% cross-border, 15 s after 3 s of warmup. Each run had a new cluster and
12 reserved cores of an otherwise busy VM. The generator still had fixed pools, of 1,204 connections in all; `--max-connections 1204` approximates that. All invariants held.

| Server | Workload | Completed a second | Timed out | Stale attempts | Local p99, ms | Cross-border p99, ms |
|---|---|---|---|---|---|---|
| `e670546` | `ledger` | 2,400 | 0 | 3.9% | 322 | 469 |
| `74db538` | `ledger` | 2,125 | 4 | 8.3% | 6,730 | 5,083 |
| | | 2,400 | 0 | 1.4% | 210 | 390 |
| | | 2,024 | 2 | 11.2% | 8,331 | 6,636 |
| | `ledger`, six regions, Zipf(1.1), 20% | 2,276 | 0 | 5.6% | 3,938 | 4,420 |
| | `ledger-fee` | 2,393 | 0 | 2.3% | 341 | 451 |
| | `ledger-declines` | 1,553 | 3,901 | 27.3% | 13,730 | 7,848 |
| | `ledger-resends` | 1,655 | 4,916 | 24.0% | 14,189 | 8,294 |
| | `ledger-upsert` | 2,399 | 0 | 1.4% | 209 | 382 |
| | `ledger-counter` | 2,398 | 0 | 1.3% | 225 | 388 |
| | `ledger-max` | 2,397 | 0 | 1.5% | 274 | 498 |

The first run of `74db538` also refused about 1,360 calls with 53000. Equal runs either stay near 1.4% stale attempts or collapse, so one good run of a variant proves nothing.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Ledgers

A payment debits the payer if its balance suffices, credits the payee, and appends an entry to each. So the keys that it
inserts depend on the two hot rows. Amounts are 1 to 1,000 cents. Declines and duplicates are correct answers, so they count as completed, and the
report lists them under *Payments*. Each variant has its own tables.

| Workload | Difference |
|---|---|
| `ledger` | The account's row holds the counter. Accounts open with 5,000 cents |
| `ledger-declines` | Accounts open with 1,000 cents, so about a third of the payments are declined |
| `ledger-fee` | Each payment also appends an entry to a home's one fee account. For a cross-border payment that is a third home |
| `ledger-resends` | A tenth of the calls repeat one of the last 200 requests. `INSERT ... ON CONFLICT DO NOTHING` detects them |
| `ledger-counter` | The counter is in a separate table |
| `ledger-upsert` | The same, but `INSERT ... ON CONFLICT DO UPDATE` creates and increments it |
| `ledger-max` | There is no counter: the number is `max(number) + 1` |

Money must be conserved, each account's numbers must have no gap, and its balance and counter must match its entries. `entries_exactly_once` reads every entry
of the run. An acknowledged payment must have each of its entries once, with the number that it returned. One with an unknown outcome has all or none, and any other has none.
