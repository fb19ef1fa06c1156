# Views, freezes and fences

**Problem.** With only the initial view, a cut left every cross-border transaction in flight in doubt on
both sides, with its rows, until the heal. The rule was fixed by `models/commit_rule`; what was open was
how to store it and how to settle within 5 s.

## Decisions

**One number per mirror is the freeze.** A removal fences every unfenced view that contains the home, so
the frozen views are always those below one number. Each entry of a mirror's log carries it, and an entry
of its own raises it when the stream is silent. Freezing in the executors instead is wrong: one that lags
in the global log would certify a batch beyond what another has reported.

**Certificates name a witness, not a view.** One certificate for each view grows with every view change of
other regions, and the sequencer used to drop all but 16. `(witness, frozen below, seal)` counts for every
later view that the witness belongs to, so a batch holds at most one per region and a mirror needs no
member lists.

**A record's tag is the view of its position's era.** A view change is a global batch, so it opens an era.
Then a fragment of an outdated view is simply late, views are dropped with their eras, and reports stop once
they pass the view's last era. The alternative was a time limit for each of the three. The price is that a
readmitted home is usable only when the era starts.

**The duty to report outlives the views.** Nodes drop views at different times. If a region reported only
for fences that it still held, a slower node could wait forever.

**Removal needs every audible member.** With one region's opinion, a cut link would remove a healthy
region during the moment that its mirror needs to find a relay.

**Mirrors search instead of rotating.** A fence at the highest report needs the other regions to fetch from
the reporter, so the relay is part of the commit rule (mutant `norelay`). Trying sources in turn costs
0.5 + 1 + 2 s for the three nodes of a cut-off home; probing all of them costs one round trip.

## The global log's election is the critical path

If the cut-off region leads the global log, the fence waits for an election and then for about seven round
trips. The timeout was 2 to 3 s, and with a region gone a candidate needs 5 of the 6 remaining votes, so a
split vote would miss the limit. The first version used 1 to 1.2 s, staggered by 400 ms per region.

Seed 26 of the first sweep of 60 then exceeded 5 s. The cut was one-way: the leader could send but not
receive. Its heartbeats kept the followers from campaigning until Raft's quorum check, 2.4 to 4.8 s later, and its
region kept publishing batches for the 3 s that a subscription lasted. Now a leader stops sending after
600 ms without a quorum, cross-region subscriptions last 1 s, the timeout is 0.8 to 1 s, and the stagger
starts at the region after the last leader's. A shorter quorum check was rejected unbuilt: a new leader
would step down before its first responses arrived on any link slower than the period.

After that change, 109 seeds with region cuts settled within 3.7 s, and 120 others, with wiped logs and
clock faults added, within 4.4 s. Sixteen seeds with six regions settled within 3.3 s.

With real processes (eu cut off from us and br with `--rtt zalenta`, on a busy 32-core machine), us committed on the same rows
after 2.1 s in each of three runs.

Seed 247 found an unrelated defect: a node that started with its clock an hour behind kept its delay samples
after the correction, and gave its records an expiry an hour ahead. A step of the clock now discards them.

## Wrong guesses in the tests

- A missing freeze was expected to show in any run, and did not in 8 seeds. Few records lie between a fence
  and the home's seal, and after a heal the fence usually arrives before the wrong certificate. With 30
  records in flight at the cut and the global log delayed after the heal, 5 of 8 seeds catch it.
- With six regions the random clients used one given pair so seldom that the check for commits across a
  cut link failed in one seed. The check now submits its own writes.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Limits

| Case | Effect |
|---|---|
| The cluster has two regions, or the view is down to two | No region can be removed. Transactions in flight stay in doubt on both sides until the heal, or until one side readmits a third region |
| A region is over 8 s behind `world` or a member of the view | It commits nothing with the regions that keep up with that home, until it has caught up |
| A second region is cut before the fence closes | A transaction that the remaining reports do not certify stays in doubt until one of the two returns |
| The round trip to a majority of the regions exceeds 2 s | With three regions or more, the global log may fail to elect a leader, which stops global writes and view changes. So may the log of home `world`, from two regions up |

### Views and fences

| Step | What happens |
|---|---|
| Report | Each region reports how far its frozen mirrors reach, and again if they advance while the fence is open |

The removed region's single-home transactions never depend on a view. A node drops a view with the last
era that could hold one of its records.

### Paths around a cut link

| Traffic | Path |
|---|---|
| Batches | After 250 ms without a batch, a mirror probes the home and every other region's mirror, and fetches from the first that has more. It returns to the home when that answers again |
| Fragments, global records, certificates, clock probes, mirror progress, failure observations, replay frontiers, requests for a transaction's status or to record an erasure in backups | After four unanswered pings, 200 ms apart, one hop through the nearest region that reaches both |
| The same messages, Raft's and those of the purge, between two zones of a region | After four unanswered pings, one hop through the third zone |
| The same messages, and batches, to a single node that does not answer | After about 1 s, one hop through another zone of either region that reaches both. So a zone that loses its wide-area links uses those of its region |
| Personal sections | Never leave their region. They take only the detours inside it |

### Measured

| Setup | Longest time in doubt on the connected side |
|---|---|
| Simulation, region cuts: seeds 400 to 519, 119 checked cuts, round trips up to 300 ms, up to 1.5% message loss | 4.4 s |
| Simulation, one cut link: seeds 400 to 459 | 1.6 s |

The commands are under Testing. Measured fault behavior has figures from real machines.

### Testing

```sh
go run ./models/commit_rule -n 4                        # every state of the rule, for one transaction; over 12 GB
go run ./models/commit_rule -mut nofreeze               # a trace in which two regions disagree
go test ./internal/test/sim -run 'Majority|OneCut' -first-seed 400 -cut-seeds 120 -timeout 0
go test ./internal/test/sim -run 'CrossRegionLogs|SlowGlobal' -cut-seeds 16  # lost zones; a slow global leader
go test ./internal/test/sim -run 'Mirror|LostProgress' -long-cut-seeds 12    # a stalled or unreported mirror, past retention
go test ./internal/test/e2e -run 'Fence|OneCutLink|World' -v # real processes
```

The simulation cuts regions in both directions and in one, cuts a second region, restarts nodes and wipes
logs during freezes, and cuts single links, with round trips of up to 300 ms. It evaluates the fences
independently from the logs, and requires the majority to settle within 5 s of simulated time whenever the
cut is the only fault. Planted defects (no certification, no freeze, no reports, no detour) must be caught.
