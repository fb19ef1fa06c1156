# F500: retries multiply on a hot row that numbers its child rows

- **Symptom:** The [ledger workloads](../ledger-workload.md) have over 2% stale attempts and reach reservations. On real processes, clients then time out.
- **Cause:** A guess that declines declares only its guard. Its retry can also make the gateway discard the statement's window.
- **Outcome:** Fixed by [tails and a run without guards](../tails.md). The sections below describe the state before that.
- **Test:** `TestLedgerMeetsTargets` in `internal/test/sim` asserts the targets at rates and seeds that missed them.

## Counts

    go test ./internal/test/sim -run LedgerMeetsTargets -v -ledger-rate 1200 -ledger-seed 3

Regions eu, us and br with their real round trips, 1,000 accounts each, Zipf(1.1), 20% cross-border, Poisson arrivals, 64 connections a node, no faults.
The load lasts 2 s, or 4 s at 300 a second. Attempts count from its second half, and timeouts and reservations from its start. The server is that of `512e0504`.
A cell has the share of stale attempts for each seed, and in parentheses the payments that held a reservation. Nothing timed out, and all invariants held.

| Workload | Nodes a zone | 300 a second, seeds 1 to 3 | 1,200 a second, seeds 1 to 3 | 2,400 a second, seed 1 | Attempts for each commit at 1,200 |
|---|---|---|---|---|---|
| `ledger` | 1 | 0.5%, 0.0%, 0.2% | 1.0%, 1.2%, 3.4% | 2.8% | 1.010, 1.012, 1.035 |
| `ledger` | 2 | 0.3%, 0.0%, 0.3% | 1.5%, 1.5%, 6.0% | 2.5% | 1.015, 1.015, 1.064 |
| `ledger-fee` | 1 | 1.4%, 1.6%, 0.5% | 2.0%, 1.6%, 0.9% | 2.8% | 1.021, 1.016, 1.009 |
| `ledger-fee` | 2 | 1.8%, 1.0%, 0.3% | 1.2%, 1.4%, 1.1% | 2.1% (6) | 1.012, 1.014, 1.011 |
| `ledger-declines` | 1 | 1.4%, 2.1%, 1.9% | 15.7% (8), 13.3%, 12.1% (15) | 12.3% (8) | 1.187, 1.153, 1.138 |
| `ledger-declines` | 2 | 2.1%, 1.6%, 1.5% | 13.3% (8), 7.0%, 8.5% (2) | 11.4% (11) | 1.154, 1.075, 1.093 |
| `ledger-resends` | 1 | 0.6%, 0.0%, 0.5% | 1.8%, 0.4%, 0.6% | 1.7% | 1.018, 1.004, 1.006 |
| `ledger-resends` | 2 | 0.2%, 0.0%, 0.2% | 1.7%, 0.5%, 0.2% | 2.0% | 1.018, 1.005, 1.002 |
| `ledger-upsert` | 1 | 0.3%, 0.0%, 0.2% | 1.0%, 1.0%, 3.7% | 3.4% | 1.010, 1.010, 1.039 |
| `ledger-upsert` | 2 | 0.5%, 0.0%, 0.2% | 2.0%, 0.8%, 4.1% | 2.8% | 1.020, 1.008, 1.043 |
| `ledger-counter` | 1 | 0.2%, 0.0%, 0.8% | 1.9%, 1.5%, 3.7% | 3.5% | 1.019, 1.015, 1.039 |
| `ledger-counter` | 2 | 0.3%, 0.0%, 0.2% | 1.4%, 0.8%, 4.0% | 1.8% | 1.014, 1.008, 1.042 |
| `ledger-max` | 1 | 0.3%, 0.0%, 0.0% | 1.2%, 1.3%, 3.6% | 3.5% | 1.013, 1.013, 1.038 |
| `ledger-max` | 2 | 0.3%, 0.0%, 0.2% | 1.6%, 1.2%, 4.9% | 2.8% | 1.016, 1.012, 1.052 |

At 2,400 a second with one node a zone, `ledger` had 6.5% (2) and 1.0% with seeds 2 and 3, and `ledger-resends` had 1.6% and 6.6% (7). So every variant misses the targets at some rate and seed.

## Which heuristic fails

The test logs the attempts by path, ordinal and form of footprint. These are the stale ones at 1,200 a second, with one node a zone and seed 1:

| Attempt | `ledger` | `ledger-declines` |
|---|---|---|
| First, with only the guard's row | 12 of 20 | 59 of 199 |
| First, with windows | 0 of 1,175 | 8 of 790 |
| First, with keys and no window | None ran | 87 of 206 |
| Retry, with written spans | 0 of 12 | 1 of 87 |
| Retry, with keys and no window | None ran | 68 of 136 |

1. **The hint does not cover branches.** If the dry run declines, `reconnoiter` declares only the payer's account, also for a cross-border payment. A pending credit then makes the attempt stale.
   In the runs with seed 1 and at most two attempts for a payment, that is nearly every stale attempt. It alone exceeds 2%.
2. **The window works until it is refused.** `listMoves` pairs the inserted keys of two guesses in key order, even if one guess has one entry and the other two. It thus pairs entries of
   different accounts. `Movement.Learn` takes that for a partition value that moved backwards, and sets `isRefused`. Each later hint inherits the flag, and stale guesses keep the hint from expiring.
   In a trace of the `ledger-declines` run above, all 14 moves of element 0 compared a guess of three keys with one of four, and 420 moves of the entry number met a refused window.
   Probably the guess with one entry is a decline over all branches, whose `v_payer_number` is NULL. One such pair affects one gateway, which would explain why equal runs either collapse or do not.
3. **The lookahead does not replace the window.** The refusal sets `IsScattered`, which enables it, yet half of the retries without a window are stale. Probably its runs stop growing once the payer's balance is spent.
4. **Gates and reservations are consequences.** They start at two and five stale attempts. The runs with reservations had a maximum latency of 1.3 to 2.3 s, against about 0.4 s. Waits at a gate are not counted.

An experiment, which was not committed, made `listMoves` skip a group whose key counts still differ after the shared keys are removed. In the six runs of `ledger-declines` at 1,200 a second,
reservations fell from 33 to 0, the most attempts of a payment from 7 to 3, and the maximum latency from 2.3 to 0.6 s. Stale attempts fell to between 5.8% and 7.0%, so the first cause needs its own fix.
The experiment ran on no other workload, and queues may need such pairs.

## Limits of the measurement

- Execution takes no simulated time. So the cost of scanning declared ranges does not appear, and neither do the timeouts of real processes.
- The first runs did have timeouts, but from the simulation's own limits: most nodes split a scan of a few keys into jobs, each of which takes up to 4 ms. All 42 timeouts of one run were on such nodes.
  `Options.HasDefaultLimits` removes those limits and delays.

## Keeping the window

`alignPartitions` now leaves out the partitions that only the longer of two guesses touches. My first version kept only the shared partitions in every case, and `TestAddedScanIsNoMove` (removed)
showed that a partition which disappears is a real move.

These are three alternating runs on an idle 32-core VM, of `f53ec6a` with and without that change alone. The cluster had regions eu, us and br with one node a zone, and the generator 1,204 connections.
The ledgers ran for 7 s at 2,400 a second, with Zipf(1.1) and 20% cross-border, and the others for 3 s. All invariants held.

| Workload | Figure | Before | After |
|---|---|---|---|
| `ledger` | Goodput, % | 99; 90; 73 | 100; 100; 100 |
| | Local p99, ms | 798; 5,095; 9,396 | 297; 291; 302 |
| | Stale attempts, % | 3.8; 10.3; 15.8 | 1.9; 1.9; 2.1 |
| `ledger-declines` | Goodput, % | 78; 86; 77 | 100; 100; 100 |
| | Local p99, ms | 9,708; 6,087; 7,950 | 327; 324; 323 |
| | Stale attempts, % | 21.2; 20.6; 23.2 | 7.9; 7.5; 7.6 |
| `auction` at 2,000 a second | Server µs | 2,536; 2,549; 2,345 | 2,209; 2,266; 2,371 |
| `fulfillment` at 2,000 | Server µs | 2,767; 2,812; 2,677 | 2,634; 2,508; 2,641 |
| `tpcc --size 1` at 800, all local | Server µs | 4,166; 4,397; 4,293 | 4,230; 4,014; 4,211 |

Footprints still come from learned hints, and a declared range is still an input. For the first cause, running all branches is not enough, because the payer's number is NULL in a decline.
An untried alternative is to answer a dry run that writes nothing as a read on a fresh snapshot, which cannot be stale.

## At 10,000 a second

`ledger` still collapses on six regions with one node a zone, Zipf(1.1), 20% cross-border and 6,000 connections. These are three alternating runs of 8 s on the same kind of VM.

| Build | Completed a second | Unknown outcomes | Stale attempts, % | Server µs | Local p99, s |
|---|---|---|---|---|---|
| `74db538` | 2,533; 2,811; 2,736 | 2,986; 5,918; 3,250 | 9.9; 17.7; 11.5 | 9,883; 8,008; 8,468 | 17; 15; 19 |
| `1b3a5ae` | 3,904; 3,861; 3,902 | 3,050; 2,754; 4,385 | 3.8; 4.1; 4.2 | 5,526; 5,870; 5,804 | 15; 18; 7 |

My time limit ended the first run of `1b3a5ae` before it had verified its invariants. They held in the other five. Few attempts are stale, yet each costs over three times as much as at 2,400 a second
on half the nodes. That points to the scans of declared ranges, but I took no profile. On two regions at 15,000 a second, `hot-account` cost 208 to 228 µs against 211 to 235, and `transfers --zipf 1.1` 297 to 343 against 312 to 342.

**Removed tests.** The widening now learns only [counters](../moving-keys.md). The nearest current test is `TestAdditionalAccountOfARetryIsNoMoveOfThePartition`. That was judged by subject, without bringing the bug back.
