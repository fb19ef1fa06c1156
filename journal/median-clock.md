# Running on the median of the zones' clocks

## Problem

A leader sealed at its own clock, and seals never decrease. One clock an hour ahead moved its log an hour
into the future for good, and a gateway with a wrong clock gave its records expiries that no log accepted.

## Options

| Option | Why not |
|---|---|
| Followers refuse seals far from their clock | A wrong follower then refuses right seals, and gateways stay wrong |
| Add the measured median offset to the wall clock | After a step the offset is stale until the next probe, and one seal is enough |
| Correct only the sequencer's time | Executors and gateways use the time for expiries, eras, `now()` and dropping versions |
| **One corrected clock for the whole node, counted on the monotonic clock** | Chosen |

A step of the own wall clock changes one of the median's three inputs and nothing else, so there is no
window. The state machines still take one `now`, and needed no change.

## Details that mattered

- **Small corrections are slewed.** `Time.HasElapsed` treats any step back as an expired timer, so a
  correction of a microsecond would have dropped subscriptions.
- **A sample that cannot tell the peer's clock from the own counts as the own.** Otherwise a one-way
  delay of 800 ms, which the fault tests inject, would move a right clock by 400 ms.
- **Failing that, it counts as its value nearest to the current correction.** A leader with a wrong clock and one slow
  peer otherwise took that peer's inexact sample as its median, and sealed 308 ms ahead. Using the correction only
  if it lay inside the sample was not enough: two right clocks differ by a few milliseconds.
- **The current offset replaces a silent zone.** Keeping its last sample instead would count
  a clock that was wrong when it stopped for as long as it is down.
- **A start with two clocks that disagree** asks any verified node, in other regions too, and failing
  that takes the earlier clock: a log recovers from seals in the past.

## What the simulation found

A node that starts an hour ahead steps back once. Two timers in `shard` stored their next deadline and so
slept for that hour, and the healed cluster never finished its transactions. They now use `HasElapsed`. A
real node also waits up to a second for its clock before it starts anything else; the simulation does not,
to keep finding such timers.

Two of 200 seeds ended with a transaction whose status stayed `pending`: a node that had just started gave
it an expiry an hour ahead. Only the sequencer had waited for the clock. Now a node answers no client and
measures no delay before its clock is usable, and a step discards the earlier delay samples.

The first check for a log that is held back was wrong: it took batches committed just before a crash of
the region for new ones. It now compares only with a check at which the commit index was known.
Nodes that use their own clock were caught in 10 of 10 seeds.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Clocks

Clocks never affect which results are correct. Every node runs on the median of its region's three zone
clocks: seals, era start times, cross-border positions, expiries and `now()` all come from it. One zone's
clocks may be wrong by any amount, ahead or behind, and may step at any time.

| Clocks that a node hears | It uses |
|---|---|
| All three zones | The median |
| Fewer, while it runs | Its monotonic clock from the last median on, kept between the two clocks if it hears two |
| Two that agree within 100 ms, at its start | Its own |
| One, or two that disagree, at its start | The corrected clock of any running node, in any region |
| Two that disagree, and no such node for 1 s | The earlier one, until a third replies |
| Only its own, since its start | Its own. It seals nothing, and answers no client |

Corrections of up to 100 ms are made gradually, at a tenth of the elapsed time. Larger ones are steps.
`domicile_clock_error_seconds` is how far the machine's clock is ahead of the median, and the node logs
a warning each minute from 250 ms on.

If a region's median is over 1 s from a time on which a majority of the regions agree, its nodes use that time instead, and keep it during a cut.
A region whose nodes all start waits up to 2 s for the others' clocks. A running node waits as long before it follows a step of its median by over 1 s.

Without such a majority, as in a cluster of two regions, two zones whose clocks are ahead move the logs that their region leads into the future. Those seals then advance
by a microsecond a batch until the time has caught up. While two homes are over 3.5 s apart, their common writes get 55R01, and `domicile status` names them.

To test with wrong clocks, set `DOMICILE_CLOCK_OFFSETS` for the nodes. `@30s` applies an offset from 30 s
after the node's start.

```sh
DOMICILE_CLOCK_OFFSETS='eu-a-1=1h,us-b-1=-5s@30s' domicile dev up --dir /tmp/skewed --regions eu,us
```
