# The final check

## The check of `7a40906b`

A model that wrote none of the code ran this check. It found no lost write, no wrong result and no leak outside the [known issues](../docs/known-issues.md).
Of the planned 3,000 simulation seeds, 2,998 finished, and one of them failed on a timeout ([F2121](bugs/bug-f2121-duplicate-outlasts-its-timeout.md)).

### Method

Clusters of three regions and 9 or 18 processes ran on one machine with 32 saturated cores, most with their files on tmpfs.

- **Lists.** A checker outside the project, which imports none of its code, appends unique numbers to lists under DDL, and searches the history for dependency cycles. It also writes, reads and erases canaries, and searches all
  files and the traffic between regions. Four runs had a consumer of each home's slot and a continuous backup, which they restored to a time during the load.
- **Replay.** The same checker sends random SQL with row locks, triggers, cursors and cancels, and runs it again in PostgreSQL 15 in position order. Every result must be equal.
- **Upgrades.** The list workload starts on an earlier release, takes a backup, and continues through the upgrade. The new build then erases a subject, and restores that backup.
  `a83b7af` is upgraded node by node, with a cut and a rollback. The nodes of the other three are all killed.
- **Reproduction scripts** of earlier bugs, `domicile check`, the test of mixed features, and the simulation.

The faults were kills, pauses, reboots, cuts, delays, slow processes and disks, empty and old disks, replacements, and moves of buckets. One replay run dropped the unsynced writes of all nodes six times, by shutting down their ext4 image.
In a rehearsal on `bbbaac24`, the checkers rejected every planted anomaly: 18 in lists, 19 in the replay, changes missing from a slot, and a restore that was 3 s late.

### Results

| Run | Size | Result |
|---|---|---|
| Lists: mixed faults, growth, reboots, disks, membership | 262,293 requests, 58 faults, 14,360 erased values, 46,375 transactions in slots, 4 restores | No violation |
| Replay: mixed faults, growth, power loss, slow machines | 63,471 transactions, 19 faults, 25,460 commits compared | No violation |
| Upgrades from `e670546`, `bd2cc5f`, `74db538` and `a83b7af` | 33,835 requests, 2,049 erased values, 4 restores | No violation |
| `domicile check`, seeds 9121 and 9122 | 138,368 operations | No violation |
| `scripts/fault-sweep mixed` | Seeds 9131 to 9134 | All pass |
| Reproduction scripts | 313 | 298 hold, 12 fail and 3 are incomplete |
| `scripts/fault-sweep sim`, from seed 910000 | 2,998 seeds. A developer ran those from 912223 on, with the same build | 2,997 pass. 910412 fails |
| `go run ./cmd/domicile demo` in a clean clone | | Exits 0 |
| `bash .ci/run` in a clean clone, on `e1f6480f` | | Exits 0. `7a40906b` changes only the journal and the simulation's checker |

### Each failure

| Script or seed | Diagnosis |
|---|---|
| F067, F099, F118, F940, F952, F1943, F1946, F1962, F1965, F2061 | Open bugs, which fail as listed |
| F038 | One of its nine files expects the conversion of CRLF that [F1124](bugs/bug-f1124-import-changes-line-breaks.md) removed |
| F1920 | It failed in both runs, because it checks at the moment when `dev add` returns. The addition and the copy no longer hang. Three runs of a copy that waits for the nodes hold, 7 s later |
| F011, F053 (incomplete) | Their erasure gets 55000. Copies that answer it with `erase_reused_key` hold. So does such a copy of F053's second script, which otherwise accepts the refusal without a check |
| F095 (incomplete) | `member add` waits for the heal. A copy that awaits both commands after the heal holds |
| Seed 910412 of `TestSlowMachinesMatchSerialExecution` | F2121: a resend with a timeout of 19 ms got its correct 23505 after 118 ms. `confirmDuplicate` reads the claim through a nested session that has begun no call, and so has no deadline. The seed repeats. It was not tried on real processes |

The rehearsal ran 280 of the scripts. Three more were incomplete there, and all three hold in the final run. A write of F845's timed out on the overloaded machine, and F856's was started outside the repository.
In both runs of F127's, each cut preceded the commit. The rehearsal also found [F2120](bugs/bug-f2120-simulation-checks-duplicate-at-position-zero.md). Its fix still requires one snapshot between the session's tokens, and freshness,
but accepts any such snapshot, since the token does not identify one.

The suite replaces the incomplete scripts only in part. `TestErasureReachesExactlyItsSubjectInABackup` is as strict as F011's. For F053 it compares one restored table for each case, and checks neither `purged_at` nor the files.
`TestRegionsReconnectAfterAddingOneIDDuringACut` checks connections and routes, but has no cut and no write across the border.

### The promises

| Promise | Evidence | Open exceptions |
|---|---|---|
| Saved | Every acknowledged write is in the final state of every zone, also after power losses and upgrades. No refused write is. Slots have every append, and restores a consistent prefix | Lost disks in two zones, and two undetectable cases of abandoned disks. A backup, a dump or a salvage can lack data: F1981, F1962, F1943, F1487 |
| Ordering | No dependency cycle, no decreasing token and no stale `fresh` read. Every replayed result equals PostgreSQL's | None in the order of transactions. Wrong answers remain in sequences after a recovery or a salvage (F427, F2140, F1605), an initial copy (F1993) and checks (F938, F2101, F2106) |
| Residency | No canary in a foreign result, file, backup, log, slot or link. The scans found their controls | F940, F1885, F1551, F067, F066 |
| Cut-off regions | No partial write. The longest pause of work that a fault must leave available was 3 s for local writes, 2.2 s across borders, 3.9 s for `world` and 6.9 s for `global` | The rows in doubt, and F780, F099, F146, F169, F1613, F1632, F1560, F1804, F1845, F1688, F1883. Slots: F1484, F1575. `stale` reads: F160, F162, F130 |
| Erasure | No later read or restore returned an erased value, and no running node had one 5 s after a deadline of 20 s, or of the default 5 minutes in one run of 10 minutes | Backups and recovery: F942, F471, F452, F456, F055, F1965. Late purges: F102, F1762, F1764, F100, F058, F923, F733, F1441. Refusals: F118, F061, F011. An index confirms a value: F060 |

### Not checked

- 2 simulation seeds did not fit into the time.
- The histories lasted minutes, on small data. They cover neither six regions, separate machines, TLS, nor throughput and latency.
- The replay runs without DDL, since it takes positions from tokens, which cover DDL too.
- The list runs turn encryption off, and the purge scans skip stopped nodes. Only the scripts and CI cover the destruction of an absent node's key.
- Eight `global` writes that were sent into a cut were still `pending` about a minute later. [That can last 70 s](transaction-status.md), and they were not asked again.
- Only the scripts and CI cover S3, `pg_dump`, salvage and `domicile recover`. The scripts' controls were not run.
- The check searched for no new bugs beyond these runs. [Open leads](open-leads.md) lists the suspected ones.

## The check of `54501f17`

That check used the same checkers on 157,776 list requests and 146,434 replayed transactions, with `domicile check`, 142 scripts and 1,787 simulation seeds. It found no lost write, no wrong result and no new leak.
Independent testers then reproduced 64 losses and wrong answers in that release, most of them without any fault. So a passing check of this kind says little about the features that its workloads do not use.

- The seeds 800177, 802335 and 802730 failed on a timeout ([F771](bugs/bug-f771-read-outlasts-its-timeout.md)).
- In its rehearsal, a resend that timed out got 40003 and the status `committed` ([F770](bugs/bug-f770-resend-in-doubt-after-a-failed-read.md)). It first looked like a misleading message, and the replay check was
  relaxed for it. That was wrong: the list check then reported two commits of one key. The server was fixed, and the strict check was restored.
