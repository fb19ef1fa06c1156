# The load generator and its model

## Problem

The generator shares a machine with the servers, must offer 42,500 operations a second at rate 5,000, and must tell
afterwards whether each acknowledged write survived, even if every node was killed during the run.

## Generator CPU

Rate 5,000 against PostgreSQL 15 on a shared 32-core VM, 5 s windows, one run each unless two figures are
given. Other work was running, so the latencies are noisy.

| GOMAXPROCS | Timer | Generator cores | Local read p50 |
|---|---|---|---|
| 32 | exact | 4.7, 5.2 | 0.32, 0.45 ms |
| 8 | exact | 3.6 | 0.36 ms |
| 4 | exact | 2.7, 2.8 | 0.43, 0.32 ms |
| 2 | exact | 1.9 | 5.1 ms (saturated) |
| 32 | 1 ms ticks | 4.4 | 1.29 ms |
| 4 | 1 ms ticks | 2.6 | 1.18 ms |

Wrong guess: that timer wake-ups were the cost. Batching operations into 1 ms ticks saved little and added 0.7 ms to
every latency. At GOMAXPROCS 4, `perf` puts 64% of the time in system calls, and 25% in waking the server's process from
the loopback write. So the generator keeps exact timers and limits GOMAXPROCS to 2 + rate / 1,250. Pipelining several
operations on a connection would be cheaper, but it would also lower the server's CPU figure; it was not tried.

## Trip steps

The first version always advanced the oldest ready trip, and requested a new one otherwise. The totals were right, but
the start of the run synchronized all trips, so the load came in waves of one routine. A test found it: the run ended
with no trip in state `requested`. The three routines now take slots in turn.

## Unknown outcomes

Treating every unknown write as an interval would make all accounts, earnings and ledgers of an interrupted trip
inexact. Instead, Verify checks that each trip's row lies between its acknowledged and its possible state, then derives
the debits, earnings and fees from the rows. Only transfers and top-ups need intervals.

## Hot-profile riders

Twenty riders in each of six regions at ten changes a second are 1,200 transactions a second, while the mix has 100
profile changes a second at rate 5,000. Both cannot hold below rate 60,000. The mix takes precedence, and
`--extra-hot-profile-rate` adds the remainder on request.

## The generator as the limit

One goroutine read all replies. On an overloaded VM at rate 2,000, `perf` gave it 12.5% of the generator's 69 µs for an operation. At that cost it
reads 115,000 replies a second, or rate 13,500, which is about where one machine had saturated with idle cores. So there is now a poller
for each 40,000 replies a second. This is an extrapolation: no run at such a rate was possible then.

By the same profile, the mutex of the transaction model allows about rate 55,000, and one region's reads 200,000 a second. The pools
already grew with the rate. The report now has the wait for a connection, and says when the generator was a limit.

## Event loops

At 400,000 transactions a second, each µs for an operation costs 3.4 cores, and the target was 20 µs. Event loops replaced the goroutine of each connection and the pollers.
These are alternating 6 s runs at rate 8,000 against three nodes of `74db538`, all on 12 cores of a busy VM, which they nearly saturate.

| Generator | µs for an operation | Completed a second | Connections |
|---|---|---|---|
| Goroutines, fixed pools | 38.3, 40.7, 36.3, 40.4, 37.8, 34.9, 37.9, 40.7 | 7,888 to 8,058 | 2,515 |
| Event loops, growing pools | 26.0, 23.8, 27.1 | 7,959, 8,004, 7,855 | 3,276 to 4,784 |
| The same, with spare connections used last and prefetching, on a busier VM | 29.4, 25.4, 30.5 | 7,481, 7,977, 6,869 | 4,302 to 4,726 |
| The same, with `--max-connections 2530` | 21.8 | 8,018 | 2,517 |

So the target is missed. System calls are 62% of the profile. Nine drivers of 2,800 operations a second each, with TLS, took 73 µs, probably because a pass then has about one operation.

Wrong guess: that growing pools cost nothing. When the machine's CPU is the limit, new sessions add work, and the servers' CPU for a transaction was 7 to 21% higher than in the
neighboring run with fixed pools. Comparisons of servers need the same generator.

Taking the last used connection first, as `pgxpool` does, should make sockets cheaper. It would also lower the server's figure, so it was not tried.

## Drivers of one region

Two steps of a cross-border trip run at the other region's gateway. Handing the trip to that region's driver would need a channel between drivers. Instead the rider's driver
sends them, and subtracts the kernel's lowest round trip of that connection. That has run only on loopback.

The loaded state is a function of the IDs, so such drivers scan nothing, and the check starts from that function or from one separate scan. Other runs find unfinished trips through
`riders.active_trip`, which cut a start on 100,000 riders from 0.82 and 0.74 s to 0.33 and 0.28 s.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Data

For each 1,000 riders there are 100 drivers, 10 map cells, 1,000 accounts and 10,000 finished trips. Each region has
50 cities and 200 corporate accounts, from which 5% of its riders pay. Riders and traffic split eu 22, us 22, in 30,
br 14, jp 8 and au 4, renormalized over the regions present. Cities and corporate accounts follow Zipf(1.0), and the
busiest 1% of riders get 10% of the traffic. 5% of accounts start with less than any fare, so card charges occur.

Every personal value is unique. Text values are `canary-<home>-<16 hex digits>`, so `grep canary-eu-` finds the EU's.

The table `global.workload_loads` records the dataset's size. An interrupted load resumes. A run reads its opening
totals from the database and finishes the trips that an earlier run left, so it can follow a killed run.

### Mix

| Transaction | `full` | `light` | Gateway |
|---|---|---|---|
| `request_trip` | 20% | 1.7% | The rider's |
| `start_trip`, `complete_trip` | 20% each | 1.7% each | The driver's |
| Driver location; one in ten also changes the cell | 27% | 75% | The driver's |
| `transfer`; 5% from a corporate account | 6% | 9.2% | The source account's |
| Top-up | 4% | 6.2% | The account's |
| Profile change | 2% | 3.1% | The rider's |
| Surge change | 1% | 1.5% | The city's |
| Change to `global.fare_rules` | 1 a second | 1 a second | Any |
| `domicile.erase`; one in three hits a rider on a trip | 3 a second | 3 a second | The rider's |

The last two come on top of `--rate`, so a healthy run reports the rate plus 4. A trip's next step is sent at least
250 ms after the last was acknowledged, or sooner if no rider or driver is idle.

Each region has 20 hot-profile riders. They take 60% of the mix's profile changes, until each changes ten times a
second, which six regions reach at `--rate 100000`. At `--rate 5000` each changes 0.5 times a second;
`--extra-hot-profile-rate 9.5` adds the rest.

| Read | Share |
|---|---|
| One trip's state and fare; half are new trips, and 3% are another region's | 35% |
| A rider's profile, with personal columns | 20% |
| A city's surge joined with a fare rule | 15% |
| One balance | 10% |
| Up to 10 available drivers in a cell | 10% |
| A rider's last 10 trips, with personal columns | 10% |

### Method

Operations are due at even intervals, and latency runs from the due time. Each is one prepared statement and one round
trip, with the bytes that pgx sends, and nothing is pipelined. Event loops send and receive every 0.4 ms, and those waits are part of the latency.

Each region has a pool of connections for each class, so a slow class cannot delay a fast one. The pools for local and cross-border work start with
enough connections for their rate at three times the latency limit, and use them in turn. Once three quarters are busy, a pool opens spare ones, up to 16 times
its first size. Those cost CPU too, so bound them with `--max-connections` if the machine is saturated. If 1% of the operations are sent more than 5 ms late, the
report says that the generator was a limit, and `generator_limit` in its JSON is `cpu` or `connections`.

| Class | p99 limit |
|---|---|
| `local` (`corporate_local` is a part of it) | 25 ms |
| `local_read` | 10 ms |
| `global_write`, `erasure` | none |

A class meets its limit if at least 99% of its operations succeed within their own limit, so refusals count against it.

| Count | Meaning |
|---|---|
| completed | Changed a row, or returned a read. Only these are throughput, if they end inside the window |
| unchanged | Committed without changing a row |
| refused | Not applied: 55R01, 55P03, class 53, 57014, 72000, or a conflict after 50 retries |
| unknown | 40003 or a lost connection. Trip steps are sent again; other writes are not |
| failed | Any other error. It violates `no_unexpected_errors` |
| dropped | Never sent, because no connection became free within 10 s |
| retries | Attempts repeated after 40001 or 40P01 |
| timed out | Those of the above that were dropped, got 57014 or 40003, or had no reply for a minute |

Server CPU is the sum over all node processes during the window, from `/proc` with `--dir` and from
`process_cpu_seconds_total` with `--metrics`. It excludes the generator and the link proxy. The foreign lag is the
highest `domicile_home_lag_seconds` of any node; it counts as growing if its median rises by more than 100 ms from the
first third of the window to the last. Stolen CPU is that of the drivers' machines. A run whose lag grows, or that took no checkpoint, is not a valid measurement.

The main JSON fields are `transactions_per_second`, `reads_per_second`, `server_cpu_us_per_transaction` (reads
included; null if no server was monitored), `resolved_share` (the commits logged as write sets), `stale_attempt_share` (the submitted records
whose footprint was stale), `latency_limits_met` and `invariants_hold`. The types `Measurements` and
`Verification` in `internal/tools/workload` (`tools/workload`) define the rest.

### The bottleneck

The report lists the busiest node of each serial stage, and where requests waited. Its last line, `bottleneck` in the JSON, names the first of these that applies:

1. What is saturated: a node whose threads waited for a core as long as they ran, or that used 80% of its cores, and each serial stage that was at least 80% busy.
2. The generator's CPU.
3. Nothing is saturated. It then names the stage within a region in which the most requests were waiting.

### Invariants

The verify phase takes a session token that covers every home, then reads each region's copy through that region's
gateways. Nothing else may be writing.

| Name | Holds if | Needs the history |
|---|---|---|
| `money` | balances + earnings + fees = opening money + top-ups + card charges | yes |
| `driver_availability` | A driver is unavailable exactly when one unfinished trip names it | |
| `active_trips` | A rider's `active_trip` is its one unfinished trip | |
| `ledger_trip_count` | The ledgers' `trip_count` sums to the completed trips | |
| `loaded_rows` | No loaded row is missing, and the tables of fixed size have no other row | |
| `equal_regions` | Checksums of the shared columns, and of which personal columns are NULL, agree | |
| `acknowledged_writes` | Each trip, balance, earning, ledger, location, profile, surge and fare rule matches the history | yes |
| `erasures` | No value from before an acknowledged erasure remains in the rider's trips and charges | yes |
| `plausible_answers` | Every reply during the run was possible | yes |
| `no_unexpected_errors` | No operation failed | yes |

An unknown outcome of a trip step is resolved from the trip's row. That of a transfer or a top-up widens the expected
balance of its accounts by its amount. Of concurrent writes to one value, any may be the last. For trips finished before
the run, `equal_regions` covers `requested_at` only through its minimum and maximum in each key range.

### Several drivers

One driver needs about a core for each 4,000 transactions a second with their reads, and 350 open files for each 1,000. For more load, or for regions that are
really apart, run a driver on each server's machine. Drivers never communicate: they share a start time, and each writes a history file.

Deploy the cluster, and give each machine the binary and `config.json`. For a secure cluster it also
needs a directory with `ca.crt`, `http.token` and `admin.password`, and the drivers then use TLS. `--dir` in place of `--config` tries the same on one machine.

```sh
bench="domicile bench --config config.json --security-dir secrets"
# On any LOADERS machines, with LOADER from 0:
$bench --phases load --riders 4000000 --driver-index $LOADER --driver-count $LOADERS
# On each of the COUNT machines of each region, with INDEX from 0 within the region, and one START such as $(date -u -d '+30 seconds' +%FT%TZ):
$bench --region $REGION --node $NODE --driver-index $INDEX --driver-count $COUNT --total-rate 400000 --start-at $START --history history.$START.$NODE
# On one machine, with a copy of all history files:
domicile bench --phases report history.*
$bench --phases verify history.*
```

| Subject | With `--region` |
|---|---|
| Riders | A region's drivers divide its riders and its share of `--total-rate`. They share the cities, ledgers and corporate accounts |
| Gateways | Those of `--node`, or else all of the region. A driver monitors the nodes of `--node`, or else driver 0 monitors the region |
| Cross-border trips | The rider's driver sends `start_trip` and `complete_trip` to a gateway of the other region. Their latency excludes the lowest round trip that the kernel measured on that connection before its first operation, since a client in that region would not have it. The report counts them |
| Foreign reads | Are all of loaded trips, since a driver does not know another region's new ones |
| Start and end | A driver scans nothing at its start, and completes its unfinished trips at its end |
| `report` | Merges the histograms, counts and node samples of the last run among the files, and needs no cluster. Only this report has the server CPU for a transaction. It fails if a region lacks a driver's file, but a whole region may be absent |
| `verify` | Needs the histories of every run since the load. If one is lost, `--phases open --history FILE` scans the database, and that file then replaces all earlier ones |

Without `--region`, each of several drivers sends to all regions and scans the opening state, and `verify` takes the histories of one run. The latency limits then
apply only if the drivers are close to all gateways. Such a driver's own report assumes that the others complete as many transactions.

### More data than memory

`scripts/bench-beyond-memory bin/domicile DIRECTORY` runs one region whose data is five times its `memory_mib`. The first call loads the directory.

### Bulk work

```sh
scripts/measure-bulk ./domicile --rows 1000000 --nodes-per-zone 1
```

This starts one region, and prints the rates of the benchmark's load, `count(*)`, a backup, the rebuild of a wiped node, `CREATE INDEX`, `COPY`, `domicile import` and a restore.
It checks the resulting rows by their counts and sums. The backup, the rebuild and the index run beside the reference workload, whose p99 it prints before and during each. It needs Python and `psql`.

### Other workloads

`--workload` selects one. Each loads its own tables, runs and verifies in one command with one driver, on Domicile or
with `--postgres`. `--cross-border-percent` applies to all of them.

```sh
bin/domicile bench --dir /tmp/cluster --workload hot-account --rate 20000
bin/domicile bench --dir /tmp/cluster --workload transfers --zipf 1.1 --rate 20000
bin/domicile bench --dir /tmp/cluster --workload ledger --cross-border-percent 20 --rate 10000
bin/domicile bench --dir /tmp/cluster --workload tpcc --cross-border-percent 0 --rate 2000
```

| Workload | Transactions | `--size`, in each region |
|---|---|---|
| `hot-account` | Guarded debits of one wallet (`tools/workload/wallets.sql`) of the first region, each paid to a random wallet. Both updates are bounded adds | 50,000 wallets |
| `transfers` | Each reads two balances and then assigns them, so neither is a bounded add. `--zipf` is the skew of both wallets; the default 0 is uniform | 50,000 wallets |
| `ledger` and its variants | Payments (`tools/workload/ledger.sql`) between accounts that number their own entries. `--zipf` is the skew of both accounts, by default 1.1 | 1,000 accounts |
| `tpcc` | Routines (`tools/workload/order_entry.sql`) of TPC-C's shape and mix: 45 new orders, 43 payments and 4 deliveries, which `--rate` counts, to 8 reads. A cross-border order takes one item from another region, and a cross-border payment has its customer there | 4 warehouses |
| `tpcc-interactive` | The same, but the client runs each write as `BEGIN`, one round trip for each statement, and `COMMIT` | 4 warehouses |
| `auction` | Bids (`tools/workload/auction.sql`) on Zipf(1.0) lots, each above the last price seen. A bid refunds the previous bidder, and counts as cross-border if either bidder is in another region. 2% of the writes sell a lot. One read for each write | 5,000 lots, with ten bidders each |
| `fulfillment` | 50 orders (`tools/workload/fulfillment.sql`), which take a number from their depot's counter and the oldest free units of a Zipf(1.0) product, to 45 shipments of a depot's oldest order, 5 deliveries and 100 reads. A cross-border order has its buyer in another region | 20 depots, with 50 products each |

`tpcc` is no TPC-C result. A warehouse has 10,000 items and 3,000 customers, rows are narrower, no order is rolled back, and there
is no think time, so its rows are far more contended.

All check `acknowledged_writes`, `equal_regions`, `plausible_answers` and `no_unexpected_errors`. The wallets must also conserve
their sum. The order tables must agree with each other: payments with their totals, order IDs with their counter, lines with their
orders, and balances with deliveries. A bidder's funds must match its highest and winning bids, and each unit must be free, in one open order or shipped.
