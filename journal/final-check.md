# The final check

This check ran on the server code of `54501f17`. Its author wrote none of that code. It found no lost write, no wrong result and no new leak of a personal value.
Three simulation seeds failed on a timeout ([F771](bugs/bug-f771-read-outlasts-its-timeout.md)), and three known issues showed again.

## Method

Clusters of three regions and 9 or 18 processes ran on 12 cores of one machine, with their files on tmpfs. Four tools recorded what clients sent and received:

- **Lists.** A checker outside the project, which imports none of its code, appends unique numbers to lists and searches the history for dependency cycles. It also
  writes, reads and erases canaries, and searches all files and the traffic between regions. For this check it gained slow machines, growth, a trigger that copies
  a personal value, a consumer of each home's slot, and a restore to a time between two faults.
- **Replay.** The same checker sends random SQL, and runs it again in PostgreSQL 15 in position order. Every result must be equal.
- **`domicile check`**, with the seeds 801 and 802.
- **Reproduction scripts** of 142 earlier bugs.

Most faults overlapped one of a region with one of a node or zone: kills, pauses, reboots, cuts, delays, slow processes and disks, empty and old disks, replacements, and
moves of buckets. In the rehearsal, the list and replay checks rejected every anomaly that was planted in a valid history. None was planted for the restore's time.

## Results

| Run | Size | Result |
|---|---|---|
| Lists: growth, mixed faults, disks, slow machines, membership, reboots | 157,776 requests, 19 faults, 5,658 erased values, 60,809 transactions in slots, 2 restores | No violation |
| Replay: mixed faults, growth, restarts | 146,434 transactions, 11 faults, 57,739 commits compared | No violation |
| `domicile check` | 123,609 operations | No violation |
| Reproduction scripts | 142 | 136 hold. F067, F099 and F118 fail as listed. Three are incomplete |
| Simulation, from seeds 800000 and 802000 | 560 and 1,227 seeds | 1,784 pass. 800177, 802335 and 802730 are F771 |
| `go run ./cmd/domicile demo` in a clean clone | | Exits 0 |
| `bash .ci/run` in a clean clone, with the upgrades from all three releases | | Exits 0 |

Two scripts are incomplete because their erasure gets the 55000 of F011. That of F095 expects `member add` to return during a cut, but the command now grows the region, and
so waits for the heal. Two copies of that script hold: one with `--spare`, and one that awaits the commands after the heal.

## The promises

| Promise | Evidence | Open exceptions |
|---|---|---|
| Saved | Every acknowledged write is in the final state of every zone. No refused write is | Lost disks in two zones, and two undetectable cases of old disks. A continuous backup can lack overwritten values (F750) |
| Ordering | No dependency cycle, no decreasing token and no stale `fresh` read. Every replayed result equals PostgreSQL's | None known, apart from hardware faults that the digests miss |
| Residency | No canary in a foreign result, file, log, slot or link. The scans found their controls | F067, F066 |
| Cut-off regions | No partial write. The longest pause of work that a fault must leave available was 2 s for local writes, 3 s across borders, 4 s for `world` and 9.1 s for `global` | F099, F146, F169, F195, F780, and the rows in doubt |
| Erasure | No later read or restore returned an erased value, and no running node had one 5 s after a deadline of 20 s | F011, F055, F058, F060, F061, F100, F102, F118, F452, F456, F471, F731, F733 |

The manual makes further promises, which these runs also checked:

| Promise | Checked by |
|---|---|
| Each error says truly whether anything was applied, and so does `domicile.transaction_status` | Lists, replay |
| An idempotency key commits once, and a deferred call runs exactly once | Lists, replay |
| Only an interactive transaction gets 40001, and only if a result differs | Replay |
| No sequence value repeats, and an advisory lock excludes all regions | Replay |
| A migration commits whole, and an index agrees with its table | Lists, `domicile check` |
| A slot delivers each change of its home in order, without a gap or a personal value | Lists, `domicile check` |
| A restore to a time is a consistent prefix, with the earlier acknowledged writes and no later ones | Lists |
| Growing and shrinking change no answer | Lists, replay, simulation |
| An erasure reaches what a trigger has copied | Lists |

## What the rehearsal found

- A resend that timed out got 40003 and the status `committed` ([F770](bugs/bug-f770-resend-in-doubt-after-a-failed-read.md)). It first looked like a misleading message, and the replay check was
  relaxed for it. That was wrong: the list check then reported two commits of one key. The server was fixed, and the final runs used the strict check.
- With DDL, the replay check reports thousands of false violations. It takes a row's position from the token after a read, and a token now covers the last DDL too. So it runs without DDL.
- `scripts/fault-sweep` ran no moves of buckets and no change logs. It now does.

## Not checked

- Only 1,787 of the planned 3,000 seeds fitted into this run.
- SIGKILL and tmpfs lose no unsynced write, so only the simulation can detect a missing fsync.
- The runs lasted minutes, on small data. They cover neither the default purge deadline, nor six regions, separate machines, TLS or latency.
- The list runs turn encryption off, and the purge scans skip stopped nodes. Only the reproduction scripts and CI cover the destruction of an absent node's key.
- Only CI covers rolling upgrades, S3, `pg_dump`, row locks and salvage. The runs of `domicile recover` are those of CI and of the scripts.
