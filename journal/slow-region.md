# Work between other regions while the global leader's region is slow

## Problem

On separate machines, cross-border transactions between other regions stalled once for 3.5 s, 9 s after the region of the global
log's leader had become 800 ms slower. That run's timeline was not available for this analysis.

## What reproduces

The simulation's scenario `SlowRegion` has the round trips of `--rtt zalenta`, one global write a second, and 50 writes a second that
conflict with nothing. It shows a smaller fault, and so did 18 real processes with `domicile dev delay eu 800ms` (at most 677 ms, against 345 ms).

The era lead was 2.5 times the fastest of 16 probes, which follows a rise after 3.2 s plus one round trip. Until then each era started before
it had committed. A home enters such an era when it learns of it, and drops the fragments in flight, which name the era before. A gateway
that learns it later than a home retries until it has.

Cross-border p99 in ms over 12 s of the fault and 3 s after it, with the number of retried transactions:

| Seed | Added round trip | Healthy | Before | Now |
|---|---|---|---|---|
| 0 | 800 | 354 | 379 (12) | 347 (0) |
| 2 | 800 | 353 | 393 (13) | 354 (6) |
| 4 | 800 | 341 | 445 (13) | 359 (6) |
| 6 | 800 | 340 | 458 (17) | 351 (6) |
| 1 | 1,600 | 343 | 410 (9) | 344 (2) |
| 5 | 1,600 | 350 | 563 (16) | 403 (9) |

## Options

| Option | Why not |
|---|---|
| Use the age of unanswered probes | It would be 0.7 s earlier, but a cut makes it grow without bound. Not built |
| Open no era while the leader is slow | On an overloaded machine it would block view changes. Not built |
| Each region postpones a late era to a common grid | Two regions on different sides of a grid point would disagree for a whole interval. Not built |
| **The median of the regions' newest probes counts at once, up to 2 s** | Chosen. A false alarm delays only global writes |

An era that is opened in the first round trip of the fault is still late, and costs the transactions of about 0.2 s a retry.
Nodes now [postpone such an era](slow-leader.md#more-than-one-late-era).

## Wrong guesses

- No view changed in any seed, and the handover delayed only global writes.
- A slow nearest witness causes no stall, but a lasting step. With `us` slow and the leader elsewhere, p99 rose by 6% and 12% in seeds 3 and 7,
  before and after the change. The next witness of `br` is 200 ms away, not 150.

**The 3.5 s were not reproduced**: the longest latency in any run was 0.85 s. A remaining candidate is a wait for a row that a transaction
with the slow region writes. Those took 3 to 8 s in the real-process run.

## A restarted or resumed zone

The 53000s during a zone's catch-up had been attributed to the surviving gateways. One local run reproduced them (one region, a core for each node,
2,600 transactions a second, 15 s down). All 3,531 refusals after the restart were in `domicile_overload_refusals_total` of the restarted
node, and began when it logged that it had caught up. It admits clients up to 1 s behind, and the delay of its own replay counts as congestion.
It now waits for a lag of 100 ms, for at most 3 s, and starts without a limit.
In one pair of runs at 3,200 a second, which overloads the two survivors, the restarted node refused 11,238 calls before the change
and none after it. At 2,600, one run before and two after the change had no refusal.

The 55R01s after a pause did not reproduce. By the code, a resumed node counted its own pause as the silence of every home until it had read
its sockets, and refused at once. It now counts at most 500 ms of a stall. Only a unit test shows that.
