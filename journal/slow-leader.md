# Replacing a slow leader

## Problem

Raft replaces a leader whose messages stop, not one whose messages arrive late. With 273 ms added to the
links of one node that led its region's mirrors, each batch paid that delay four times: fetched, replicated,
acknowledged and announced. The region's copy of every foreign log was then over 1 s old, so all of its
gateways refused those homes. A region delayed by 775 ms likewise kept the log of home `world`, and nobody
could write there for the 90 s of the test.

## Options

| Option | Why not |
|---|---|
| The leader resigns when its commits are slow | On an overloaded machine every leader is slow, and elections would add to the load. An idle log has no commits to measure |
| Raft's `TransferLeader` | The leader drops proposals until the target has caught up and received `MsgTimeoutNow`: one and a half of the slow round trips. It also skips the pre-vote, and can pick a replica that is rejoining |
| **Every replica measures its round trip to a quorum, and the leader compares** | Chosen |

The leader ends its own term and names a successor, which campaigns with an ordinary pre-vote. The notice
only shortens a timeout, so safety does not depend on it. In the unit test the followers are without a
leader for under 20 ms. The cost is one probe and one reply for each pair of replicas every four heartbeats.

The rule is "more than twice the peer's time, plus half a heartbeat interval, in five consecutive rounds". The
factor keeps the natural differences between regions from moving a cross-region leader. The thresholds are
reasoned, not tuned.

## Wrong guess

The first simulated fault passed without the fix. It switched a delay of 250 to 900 ms on at once, and the
gap in the heartbeats caused an election by itself. The delay now grows in steps of 100 ms.

## What the same sweeps found

| Symptom | Cause | Fix |
|---|---|---|
| No write to home `world` while two zones of a region were down, in 6 of 30 real-process schedules | The leader was in the third zone. It kept its quorum abroad, but learned eras only from its own region's mirror, which had none | Every region sends it the era schedule |
| All cross-border records of a region were late during a one-way cut (1 of 8,400 simulation seeds) | Its mirror followed the global log through a replica that still heard the leader and had stopped advancing. That looks like an idle log | Only the leader's word counts as progress. Otherwise the subscriber probes the other sources |
| A `fresh` `BEGIN` in a cut-off region got 55R01 for `global` | Its copy of a foreign log was in an era that it had not mirrored | The read index is limited to the mirrored eras |
| "Committed nothing in home `world`" in the simulation | The workload. In seed 403 the region drew six such records in 3 s: the client abandoned four, and two were late while a clock was being corrected. A gateway would have retried them | Each required pair of region and home gets ten writes, and late records are retried |
| A seal of home `world` "held back" by 2 s | The check. It took 50 newly committed batches for new ones, and that log allows 64 in flight | 65 for that log |
| A `stale` read in the first second saw no table, or no accounts | The workload. That mode may read from before the setup | The setup waits until every gateway reads its result in that mode |

## A slow leader of the global log

A sweep of `daa2724` passed 10,032 of 10,035 simulation seeds. In seeds 1871, 6908 and 7667 of `TestSlowLeaderHandsOver`, another region
committed nothing with the slow leader's home in the fault's last 2 s. The first guess was that the leaders of two partitions had to move.

Only one was slow, but it also led the global log. An era's lead is 2.5 times the leader's own round trip, so it scheduled eras 5 s ahead.
Eras start in order, so the home's readmission waited behind them, although the next leader was fast.

The global log now appends nothing while its leader has a better successor. That ends with the handover, or with the first round of probes
that finds none. A leader that has handed over in the last 20 s cannot do so again, and appends. So the wait is at most five rounds, which
removes the objection in [slow-region.md](slow-region.md) that an overloaded machine would block view changes. Home logs keep appending: their seals
do not depend on the round trip.

The three seeds pass. `TestSlowGlobalLeaderDelaysNoReadmission` forces the same schedule, and failed in 6 of 6 seeds before the change.

That was not the whole fault. In one of 16 further seeds, the *next* leader scheduled eras 5 s ahead. It measured each region by probing the leader of that region's log, and
after 3.2 s all 16 samples were of the slow node. After a sample that shows a rise, a node now also probes another zone of that region. Positions still
use the upper quartile, which is the leader's. A region that is slow as a whole still lengthens the lead, as it must.

A delay that starts at once shows as missing responses a round trip before any probe measures it. An era opened in that time was late everywhere, and raised
the p99 of `TestSlowRegionDelaysNoOtherWork` from 348 to 617 ms in one schedule. So the leader also waits while no quorum has answered two heartbeats.

That cannot stop an era that is opened as the delay starts. One such era gave a p99 of 1.3 s, with retries for over a second, which suggests that one region learned it late.
A mirror of the global log therefore now also takes a batch from the voter on its own node. The test passes with that, but the change also shifts its schedule, so the cause is not confirmed.

## Handovers that fell back to the election timeout

Seeds 203, 208 and 30177 of `TestSlowGlobalLeaderDelaysNoReadmission` and 20662 of `TestSlowLeaderHandsOver` committed nothing with `world` in time. In 20662 the
handover came after 4 s, the named successor did not win, and the region that campaigns second elected a leader 1.7 s after the notice. A unit test shows each of these causes:

| Cause | Fix |
|---|---|
| While the delay grew, the replies to probes arrived further apart than their lifetime, which restarted the five rounds | Such rounds count |
| The successor's log was too short. Over a 2 s round trip, each lost append leaves a follower behind for that long | A rejected pre-vote carries the end of the log. After one round trip the successor names the longest |
| The notice to the successor was lost | Every follower forwards it |
| An append that arrived after the notice restored the leader's lease | Messages of the ended term's leader are dropped |

The first idea was that the leader picks the longest log. It knows the logs only as of one slow round trip ago, so that was not built.

## More than one late era

`TestSlowRegionDelaysNoOtherWork` failed in 8 of 240 seeds on `0dfe8d5`, by up to 14% of its p99 limit. The wait for two heartbeats ended too early: responses to earlier heartbeats
arrive throughout the first slow round trip, so the leader opened eras 0.6, 0.9 and 1.75 s into the fault with the old lead. It now also waits while most probes are overdue.

Then 2 of about 570 seeds failed. In seed 45676 one era was opened 109 ms into the fault, before anything could show it, and cost seven retries. Each node now postpones an era that
arrives after its start: its gateway by 200 ms, and its home by 270 ms. That seed then had no retry, and its maximum fell from 665 to 360 ms. The postponement ends when any home has
entered the era. It skips view changes, which a fence waits for, and a series of late eras after its first 2 s. The delays are reasoned from the round trips, not tuned.

With an era forced at the start of the fault, 11 of 12 seeds had retries before, and 4 with a first version that postponed only one era. In three of those the leader had opened
another era between the first slow reply and the last, when neither most probes were overdue nor most samples slow. An overdue reply now counts until the next one.

## A split vote within one region

In seed 33272 of `TestMajoritySettlesWhileARegionIsCutOff`, 1 of 450, a transaction was in doubt for over 5 s. Two voters of the region that campaigns first drew timeouts within 1 ms,
and each got three of the six reachable votes. The next election started 1.1 s later. The zones now campaign 65 ms apart, and only a repeated campaign has jitter.

Such an election needs five of six votes, so two lost messages would cost the same. A candidate now repeats its requests every heartbeat interval. Only a unit test shows that case.

## A slow follower, and a second successor

Seeds 200857 and 202132 committed nothing with `world` in time. The first guess for 200857 was a late election, and a longer timeout in the test. The trace showed a leader 0.4 s
before the check, and positions that still lay 950 ms ahead. The slow node was in the zone after the new leader's, which is probed after a rise. Each of its replies
showed a rise, so the estimate never recovered. A sample of a follower now counts only if it is no rise over the newest one. That alone makes the seed pass.

| Cause in 202132 | Fix |
|---|---|
| The notice to the second successor was lost, and only a term's first notice was forwarded | One is forwarded for each successor |
| Two successions outlast the election timeout, so other voters campaigned too | Each new successor restarts the timeout |
| Three rounds passed before the first slow reply, and the five began only then | Rounds with overdue replies count |

`TestEraThatCommitsAfterItsStartCostsNoRetry` had run on one seed. Others showed:

| Seed | Cause | Fix |
|---|---|---|
| 17 | The slow leader's own region learned the era on time and entered it, which ended every postponement | Logs that are led in that region end none. A record that names one takes its era |
| 21 | A second late era arrived 50 ms before the end of the first one's postponement, and shared it | Each era has its own |
| 500026 | Two regions learned an era 92 ms apart, one of them by the probe of its own voter, which runs every 50 ms | The homes still wait 270 ms, and the gateways 150 ms instead of 200 |

An era that arrives less than a one-way delay *before* its start is not postponed, and by the code can still cost a retry.

## Flapping where all machines stall

On 126 machines whose hosts withheld 6% of the CPU time, leaders handed over 151 times in eight minutes. In an earlier run most gave the reason that they "often stall". Three slow probes among 16 suffice for that,
so a burst of 0.6 s moves a leader to a machine that will have its own burst soon.

| Option | Why not |
|---|---|
| A longer window, or a wider margin | A throttled leader among healthy machines would set the tail for that much longer, or for good |
| Backing off after each handover | Every group would still hand over several times before it had learned |
| **Learning from all outliers that have ended, those of followers too** | Chosen |

Each replica scores its peers: one up for a round as an outlier, one down otherwise. A peer is reported once its score is twice the highest that has returned to 0, and in any case at 15 s. Five minutes without such an outlier
clear that memory, so a group of healthy machines reacts as fast as before.

In a unit test, each of three replicas stalls 60% of the time for 1 to 4 s, about every 25 s. Six seeds of eight minutes had 22, 22, 22, 23, 21 and 20 handovers before, and have 2, 1, 0, 1, 2 and 1 now.
The cost is that a leader that turns slow for good in such a group stays for up to 15 s instead of 2. The bursts are a guess at the hosts' behavior, and the change has not run on separate machines.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Slow nodes

Each replica measures its round trip to a quorum every 200 ms, or every 400 ms in a cross-region group (its followers every 1.2 s, from four regions up). A leader
hands over to a peer if for five measurements in a row it takes more than twice as long as that peer, plus 25 ms
(50 ms across regions). A measurement whose replies are overdue counts. So a node, zone or region with slow links delays the others for 1 to 4 s, and then only its own
clients. A replica hands over at most once in 20 s. With two regions, the global log's intervals are twice as long.
A successor whose log is too short to win names the replica with the longest one.

A leader of three replicas also hands over if it often stalls.
Any leader hands over once one write to its disk has taken 2 s, plus 40 ms for each MiB, if the disks of a majority are working.
A regional leader that hears no quorum for 800 ms stops sending, so one that only sends is replaced within 1.3 s.
A leader of a cross-region log hands over once neither other zone of its region has answered for 2 s.

A leader of the global log appends nothing from the first such measurement on, or while most replies are overdue, because it would schedule eras by its own round trip.
Global writes and view changes wait for the handover. Each era that was opened just before, and so commits after its start, begins 270 ms after it arrives.
