# The fault test's checker

## Problem

The simulation checks logs and executors against serial execution, but not the gateway's choice of
snapshots, the protocol layer or real restarts. The promises are about what clients see, so a second check
has to use only that.

## Choices

- **List-append, not a register model.** A list's final value gives the order of its writes, so the check is
  one pass over a graph. A search over interleavings would not scale to 30,000 operations with unknown outcomes.
- **Tokens as a second witness.** A write's token is its position, so the order is known exactly. A read that
  saw one write and missed one with a lower token is wrong even if no cycle closes around it. On the defect
  below, one 30 s run without faults gave 11 such reads.
- **Probes, not latency limits.** A fault is held until the unaffected parts commit, for up to 90 s. The two
  fixed schedules therefore pass on two cores (108 s, against about 60 s on the shared 32-core machine).
- **No wait for recovery between faults,** except after a disk fault, where a second one could destroy the last copy.

## What it found

| Defect | How | Fix |
|---|---|---|
| A suspended portal returned erased values | 23 reads in a 15 s run without faults | Reread one sampled value of each subject in the rows to be sent. Rereading every row on each fetch would make a long cursor quadratic |
| A transaction returned a value that it had computed before the erasure | Reading the code for that fix | The same samples |
| A restarted read took the global rows of a new era and the seal of the old one: a dependency cycle | Once in the first 17 runs with faults, in one that only corrupted files | The position is at least the era's start |
| `stale` reads of a cut-off home and a live one got 72000 after 3 s, and any read could get it after a restart | 5 and 11 errors in the first two runs with faults | Keep versions back to the lowest frontier within 60 s; replace a collected snapshot |
| `BEGIN` in mode `stale` waited for other regions | Counting errors by read mode | A trial run picks the snapshot |
| `CREATE INDEX` could return 55R01 and leave its definition | Reading the code | Outlast the outage, or return 40003 |
| A gateway cut from only its leader's zone could not write | A probe took 21 s. Seed 22 with `cut-link` had 66 errors 40003 before the fix and none after | A detour through the third zone |

## Wrong guesses

- I read the snapshot code for the era defect's kind of error and missed it. The workload nearly did too: it
  had one global write every two seconds, and few reads that began with a global table. A client that reads
  the global lists and every home in a random order, and a global writer in each region, now hit it within seconds.
- The first error check allowed 72000 everywhere, because it is a documented code. That hid a defect, which
  showed only in the counts of errors.
- The zone-link defect passed every check, because the leader moved before the probe's timeout. Slow probes are now logged.
- The first version called 40003 on a read of personal values a violation, but one such read writes a copy first.

## Planted defects

One build that ignored `SET domicile.session_token`, skipped the read index and skipped the erasure barrier
gave 158 `sessions`, 26 `fresh-reads` and 7 `erasure` violations in a 25 s schedule.

## Corruption that is found late

In seed 227 a node read a corrupted block 19 s after the fault, took a snapshot, and answered 57P03 for one second. That is the specified repair, but the
checker allowed 57P03 only until all nodes had committed again, so it reported 41 violations. Allowing it for the rest of the run would hide other causes.
Each corruption now permits it for one repair of at most 15 s, between the two lines of the node's log that report it.

## The sweep of `14912d2`

| Check | Result |
|---|---|
| Simulation, seeds 200000 to 210019 | 3 fail, none by a wrong answer |
| `domicile check`, seeds 201 to 230 | 29 pass, and 227 fails as above. Seed 202 passes 13 of 13 |
| A separately written history checker, 12 runs | All pass |

These were the first guesses. The causes and the fixes are in [slow-leader.md](slow-leader.md#a-slow-follower-and-a-second-successor) and [readmitted-witness.md](readmitted-witness.md).

| Seed | Failure | Cause | Proposal |
|---|---|---|---|
| 200857 | No commit with `world` in the last 2 s of a slow leader's fault | The successor's log was too short, and the next one was elected 2.1 s after the handover | Scale `handoverTimeout` with the round trip |
| 202132 | The same | `receiveHandoverNotice` forwards only a term's first notice, so the second successor waited for an election timeout | Forward once for each term and successor |
| 207425 | A transaction is unsettled 5 s into a cut, and stays so until the heal | The cut began while the view had two regions. Probably the third one's removal was still in flight when the scenario judged the cluster recovered | Confirm that, and then require recovery for a proposal's whole lifetime |

## Sweeps with SQL sessions

Each sweep of 10,000 new seeds followed the previous one's fix. None found a wrong answer.

| Commit | First seed | `domicile check` | Failure | Cause |
|---|---|---|---|---|
| `6d24a90` | 310000 | 15 of 15 | 312964: the final read was too old | The simulation chose a final seal below a copy that had just finished. It now waits for one above |
| `bd222c5` | 320000 | 30 of 30 | 320532: a commit took 11.4 s with a timeout of 10 | The timeout restarted after the check of erasures |
| `662e76d` | 330000 | 30 of 30 | 338869: a region committed nothing with `world` for 2 s | Its fragments were late. The clock of `world`'s leader was 4 ms ahead of the one that gateways measured, with a margin of 5. They now measure that leader too. Some gateways' clocks were also slewing, which the estimate still follows late |
| `b2bc948` | 340000 | 30 of 30 | None | |

Nine runs of the end-to-end tests on 8-core VMs found two faults of the purge gate, once each. A node with corrupt logs and no checkpoint served while they held erased
values. A node that returned just within the absence limit became ready, and then refused clients.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### What is checked

| Line | Promise | Check |
|---|---|---|
| `saved` | An acknowledged write survives | Every acknowledged append, transfer, personal value and DDL statement is in the final state |
| `serializable` | Transactions have one serial order | Each read of a list is a prefix of its final value, and the write-write, write-read and read-write dependencies have no cycle |
| `bank` | The same, for bounded adds | Every read of all accounts has the opening total and no overdraft. The final balances equal the ledger. Replayed in token order, each transfer is declined exactly if its source is too low |
| `indexes-and-ddl` | An index agrees with its table, and DDL is ordered | A query returns the same rows with and without an index. After DDL, the session sees it on another gateway |
| `sessions` | A session never goes back, in any region | Session edges add no cycle. Tokens never decrease, and sort in the order of the writes. A read sees every write at or below its token, and every write below one that it sees |
| `fresh-reads` | A `fresh` read sees what its region acknowledged | It has every append that any gateway of the region acknowledged before it began |
| `atomicity` | The "Applied?" column of each error | A refused write leaves no trace. After 40003 or a lost connection, all or none of it is present. `domicile.transaction_status` agrees, and never changes a final answer. A deferred call runs if and only if its transaction commits. Nothing is applied twice |
| `errors` | Only documented errors occur | 40001 only after `BEGIN`, 40003 only with an ID, 57P01 only from a node that a fault stops, 57P03 only from one that a fault has hit since the cluster last recovered, no other unlisted SQLSTATE, and an answer to every statement |
| `refusals` | Work fails only because of a fault | 55R01, 55P03, 53000, 57014, 40003 and lost connections occur only between a fault and the readiness of all nodes. A 55R01 that names a region needs a fault of the gateway's zone, of two zones of one of the two regions, or of their link. An overloaded machine can fail this line |
| `residency` | A personal value stays in its home | A foreign gateway returns references and refuses values. No canary is in an error, a log, a foreign data directory or the captured traffic between regions. The search must find each home's own canaries, and a shared marker on every node and in the capture |
| `erasure` | No read returns an erased value | No read that starts after an erasure's acknowledgement has an earlier value: in any mode, in an older transaction, from a suspended portal, from the transaction's own write, or through `domicile.resolve` |
| `purge` | Dead values leave the files | Once `domicile.erasures` reports every erasure purged, the audit scan finds no erased, overwritten or aborted value on any node, and finds the live ones. During each fault, no node has the value of a probe whose erasure is reported purged |
| `restore` | After a backup, values are overwritten, deleted and erased, and each region is killed at the acknowledgement. A new cluster restores every value but the erased ones |
| `availability` | Everything else keeps committing | A fault stays in force until each region with two intact zones has committed, read and erased a personal value, and the majority has committed across borders, in home `world` and to a global table |
| `recovery` | The cluster recovers by itself | No node exits. After the repair, every gateway commits to every home, and no transaction stays `pending` |
| `replicas` | All copies agree | Every zone has the same digest of every home |

### Workloads

| Workload | Transactions |
|---|---|
| Lists | Appends of unique numbers, and reads by key, key range, index and page. Sent as one statement, a routine whose last key depends on its first read, a pipeline, or between `BEGIN` and `COMMIT`. Local, cross-border, in home `world` and in a global table. One client of each region resends its appends with an idempotency key until they commit, on a connection that also has failing and keyless writes, and one defers appends |
| Bank | Guarded transfers among one hot and four small accounts in each home, and reads of all of them |
| Items | Inserts, updates and deletes of indexed columns |
| Sequences | A contended routine that draws values, and `currval` after it |
| Secrets | Writes, copies, erasures and reads of personal values, at home and abroad |
| DDL | `CREATE` and `DROP` of indexes and tables, `ALTER TABLE` on a table under load, migrations with DDL and rows, a cascading foreign key that fails its validation, and `CREATE OR REPLACE` of the routines that the other clients call |

Reads use all three read modes. Clients move between gateways with their token, and some between regions.

### Faults

Faults run one after another, for a random time each. The next starts 0.2 to 3 s after the repair, without a
wait for recovery, except after a disk fault and before `lose-region`.

| Kind | Effect |
|---|---|
| `kill-node`, `kill-zone`, `kill-two-zones`, `kill-region`, `kill-all` | SIGKILL, and a restart |
| `cut-zone`, `cut-region` | Silently drops all its traffic with other nodes |
| `lose-region` | Cuts, kills or pauses one region of a fully recovered cluster, until the majority has read and written the rows that were in doubt |
| `cut-link` | Cuts two zones, or two regions, from each other only |
| `cut-zone-from-region` | Cuts a zone from the rest of its own region, or from one other region |
| `cut-one-way` | Drops what a node, zone or region sends, or what it receives |
| `cut-two-regions` | Cuts a second region up to 2 s after the first |
| `cut-and-kill` | Restarts a node, zone or region on either side of a region cut |
| `delay` | Adds 20 to 900 ms each way to the links of a node, zone or region |
| `slow-disk` | Adds 20 to 500 ms to each sync of a node |
| `lossy-link` | Loses 0.1, 1 or 10% of a node's packets, as `dev lossy` does |
| `clock-skew` | Restarts a node with a wall clock that is 3 s or an hour wrong, from the start or after a step |
| `wipe` | Restarts a node with an empty disk |
| `restore-disk` | Restarts a node with the disk that it had up to 4 s earlier |
| `old-disk` | In a cut-off region, one zone misses some commits, a second is killed, and the third restarts or reboots on disks from before those commits |
| `reboot` | Kills a node, zone or region and deletes its marks |
| `corrupt-file` | Inverts one byte of one of a node's files |
| `full-disk` | Fails the writes of a node, zone or region beyond a random file size below 200 KiB, with `RLIMIT_FSIZE` |
| `add-node` | Adds a node and removes it again. Data moves only if the zone has more virtual nodes than nodes. In half of the cases a zone restarts during each change |
| `replace-node` | Moves everything from a running, killed, paused or isolated node to a new one, and back, with the same restarts |
| `past-retention` | Cuts off or kills a region for 30 s more than planned. That exceeds `--region-retention-mib`, which is 1 here |

### Testing the checker

`go test ./internal/tools/check/...` runs two short schedules, and shows that the checks can fail:

- Each check rejects a falsified history, a planted canary or a diverged digest.
- On stock PostgreSQL the list workload passes under `SERIALIZABLE`, and fails under `REPEATABLE READ` and
  `READ COMMITTED`.
- A cluster whose gateways do not get the sessions' tokens fails `sessions`.

`go test ./internal/test/sim -run Planted` catches defects in the logs, among them acknowledging before the sync,
skipping certification and voting with an empty disk.

### Behavior that the checks accept

- Inside `BEGIN`, mode `stale` picks a snapshot at which the first request waits for nothing. A later read
  of another home may wait for that home's log, and fail with 55R01.
- A node that restarts keeps only the newest row versions. A transaction that is open on another gateway of
  its zone may then get 72000 early, and a `stale` read of several homes waits as in mode `session`.
- A schema change that a fault interrupts may lock its tables until the heal.

### Limits

- It checks no latency, and only logs a probe that takes 3 s or more during a fault. Each wait for progress has a timeout of 90 s.
- It searches the files at the end of each fault and of the run, and does not check the purge's deadline.
- It slows a disk's syncs, but never stalls them. The simulation does.
