# How many clusters the tests run at once

## The problem

CI passed on 20 cores of a virtual machine, and failed on all 32: 14 end-to-end tests failed within 30 s of each other, with
quorum round trips of 400 ms, 53000, 55R01 and 57P03.

`go test` runs the serial tests of a package first, and then starts one parallel test for each core. So ten minutes with one
cluster were followed by 32 clusters at once. The failures began about 12 s into that phase.

## Evidence

The parallel tests were run on 20 cores, beside other work, while `/proc/stat`, `/proc/pressure` and the disk's counters were sampled.
The run with 32 set `GOMAXPROCS=32`, which its nodes inherited, so it overstates their CPU use.

| | `-parallel 32` | `-parallel 10`, beside the serial tests |
|---|---|---|
| Processes | 200 to 300 | 84 on average, 132 at most |
| Writes a second | 50,000 to 65,000, with the disk 80 to 95% busy | 22,000 on average |
| Failed tests | 10 of the first 42 | 0 of 298 |
| `TestSetvalCommitsWithItsTransaction` | 61 s | 13 s |

With 32, anonymous memory grew from 3 to 13 GB in 15 s. Then the hypervisor withheld 17 of the 20 cores for 16 s (steal time),
which left two cores for 240 processes. The purge tests have a deadline of 10 s, so a stall of 4 s counts as an absence, and the node
refuses clients with 57P03.

One thread that only touched new memory was followed by the same steal in two of two runs, each time near the guest's previous peak of memory use. Touching
the same amount again was not. Shorter periods of steal also came without that probe. The host's reason is unknown. The run with 10 met several
such periods, of up to 17 cores, and passed.

The disk was the first guess, but flushes took 0.1 to 0.4 ms outside the steal. It was near saturation, and not the trigger.

## Decision

- `devtest.RunTests` limits the end-to-end package to one test for two cores, and ten at most. Machines of 20 and 32 cores now run the same schedule.
- `.ci/test` runs at most eight packages at once, the longest first, since nine other packages start clusters too.
- Twelve serial tests that depend on no timing became parallel, and the race detector's build overlaps the linter.
- `domicile backup` retries temporary refusals ([F720](bugs/bug-f720-backup-fails-on-a-temporary-refusal.md)).

No test's limits, timing, workload or seed changed. The 248 parallel tests sum to 3,400 s, so ten at a time take about six minutes.

## Rejected

- **A semaphore weighted by nodes.** A test that holds a cluster and waits for parallel subtests deadlocks with the tests that occupy
  every `-parallel` slot while they wait for nodes.
- **Clusters on tmpfs.** It would remove the writes, but raise memory use, and no test would meet a real fsync.
- **Making every test parallel.** The tests of overload, starvation and rolling restarts assert that nothing is refused, which needs spare cores.

## PostgreSQL's own cycles

`TestCheckerJudgesPostgresIsolationLevels/serializable` runs no Domicile code but the checker. On a loaded machine it reported a cycle in about 1 of 100 histories of PostgreSQL 15.
One of them was read step by step, and the checker is right. Three transactions committed at `SERIALIZABLE`: A appended to list 60. B read list 60 without A's element, and appended to list 62.
C read list 60 with A's element, and list 62 without B's. A report to PostgreSQL's developers, "Possible G2-item at SERIALIZABLE", shows such cycles with the same `INSERT ... ON CONFLICT` appends.

So the test's premise was wrong. It now confirms each edge of a reported cycle from the two operations' own steps, and fails on any report that it cannot confirm. It does the same for the cycles of the weaker levels.

## Tests that need a young snapshot

Three tests skipped themselves after 45 or 60 s, and `.ci/test` fails on a skip. They now go on, so a slow run fails only if the snapshot has really expired. They take about 10 s.

`queryAvailable` repeats a statement that gets 55R01 outside a block, and now logs that. The tests that assert the absence of refusals use `tryQuery`, or the invariant `refusals` of `domicile check`.

## A planted defect that depended on chance

`TestPlantedDefectsOfARecoveryAreCaught/intact_logs` needs a chain of three transactions, which the random load produced in 4 of 12 seeds. After the
fix of F650 and later changes it did so in 1 of 24, outside the test's seeds. The disaster now also submits that chain. The defect is caught in 7 of 12 seeds,
and all 12 pass without it.
