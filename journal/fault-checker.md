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
