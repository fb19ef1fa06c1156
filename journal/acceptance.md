# Acceptance runs on separate machines

[docs/fault-measurements.md](../docs/fault-measurements.md) has the method and the final figures. This file has what failed.

## Catch-up after a 15-minute cut

The first run (TLS, `eu` cut for 940 s, restarts on both sides) kept every invariant, but `eu` committed almost nothing for over two minutes
after the heal. Its pending transactions reached 568,000, its own home lagged by 58 s, and its memory went from 0.4 to 3.7 GiB. In the
other regions local p99 over that minute was 3 s. After a cut of only 45 s, local p99 was 3 s in the healed region and 0.4 s elsewhere.

There were two causes:

- Nothing paced the mirrors. 75,000 transactions arrived in 3 s, and single holds of the executor's lock took 230 ms.
- The executor acknowledged a batch when it had appended it, not when it had executed it. After a restart most rows come from storage, in
  fetches that run in the background. So the 128 KiB window bounded nothing, and the own home's fetches waited behind all others. Every scan of
  the pending transactions then took longer, a quarter of the CPU time in the end.

The first guess was skew between the streams. The lags were within 11 s of each other, so that was wrong.

Now a mirror that is far behind gets five times the log's own rate, and a foreign stream pauses while 1,024 of its records wait for a fetch.
The two were measured only together. After a cut of 110 s, local p99 in the healed region was 105 to 173 ms for 30 s, against 49 ms before the cut,
and unchanged elsewhere. The cost is that catching up takes a quarter of the cut's length. After 15 minutes it was 199 ms against 66 ms, and 1 s for reads, which queued in the generator: p99 still does not hold on nodes whose two cores are
already 70% busy. A lower multiple was not tried. A fixed multiple
does not adapt: where replay takes more than a fifth of a core, only the pause protects the own home.

## Reads without a quorum

With two zones down, every read took 3.3 s to fail, for as long as the outage lasted. It waited 1.5 s for an election although the home had been silent for
longer, and then again to check its definitions. The generator's pool filled, and it dropped 84,000 reads. A read now fails after one round of 200 ms.

## Not explained

[slow-region.md](slow-region.md) follows up on the first and the last.

- With the global log's leader in a region that became 800 ms slower, cross-border transactions between other regions stalled once for 3.5 s, 9 s into the fault.
- In one 70 s run with erasures, `in` fell 8 s behind for 40 s. The host was taking 20% of the CPU time of one of its nodes. A run without erasures had a smaller episode.
- After a paused zone resumed at 70% of the peak, local p99 in its region was 0.5 to 1.8 s, with up to 181 refusals with 55R01. The timeline does not tell gateways apart.

## The checker

- It waited for six homes' purges in turn, which exceeded its timeout at the default deadline. That was the only violation in the first external run.
- Sweep seeds 101 to 120 passed, except 111, whose binary I replaced during the run by one with another log format. It passed with one binary.
  On a later build, seeds 108 and 118 corrupted `membership.json`, which then had no checksum, and the node refused to start.

## Review of changed fault tests

| Change | Verdict |
|---|---|
| The checker accepts 57P01 and 57P03 | Weaker: any node could return them at any time. Each is now accepted only from a node that a matching fault has hit |
| It accepts 40003 on a personal read | Weaker: it did so for reads that write nothing. Now only for the form that writes |
| `9e57150` also deleted `TestIgnoringAFullDiskIsCaught` | Nothing lost. Restored for a trial, it passed because the cluster hung, and not because a write was lost. `AcknowledgeBeforeSync` covers that loss |
| Planted defects get up to six seeds | As strict. The first error must still match the defect |
| `884c7e0` keeps two faults apart | Narrower, and accepted. The overlap takes an old disk and a second zone, which is beyond the promise and is a documented limit |
| Directed writes during a cut | Stricter: every pair of homes must commit, and not any one |
| 65 batches for the seal check of `world` | Slightly weaker, and accepted. A busy log seals 100 a second, so the check still applies, and the upper bound is unconditional |
| The sweep skips coverage assertions | As strict. `sim.Run` makes the same checks, and the fixed seeds keep the assertions |
| The setup waits for stale reads | As strict. Mode `stale` promises nothing about the opening rows |
| The trusted-disk test accepts `ErrFork` | As strict. That error is the same contradiction found earlier, and the test with untrusted disks still fails on it |
| `TestCommitPathsHaveNoAvoidableWaits` and the 5 ms grid | Weaker: it submitted only at the best phase. It now checks every phase. The 10 ms added for two cross-border appends follow from the grid |

A second reader checked the changes that this review led to:

| Change | Verdict |
|---|---|
| `d4695a4` ties 57P01, 57P03 and 40003 to their causes | Stricter. A node keeps its permit for 57P03 until the next check of recovery, which may be the end of the run, and `--external` permits both codes everywhere |
| `1f20483` waits for all purges together | As strict. Every home must meet the same condition within the same timeout |
| `0ba2e18` checks every phase of the grid | Stricter. The best phase keeps the old bound, and the others now have one |
| `81b2f3a` undoes unnoticed corruption before the search | As strict. It restores only a file that is unchanged since the fault, and skips none. A file that was renamed or appended to can still fail the search, but cannot pass it wrongly |
