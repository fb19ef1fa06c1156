# The voters of the global log and of home `world`

## Problem

From five regions up, each region had one voter. Three dead nodes of 18 (eu-a-1, us-b-1 and in-c-1) then stopped all global and `world`
writes and all view changes, although every region was connected and had its quorum. The two logs must meet three conditions:

1. A commit is durable in a majority of the regions.
2. They survive one zone down in every region.
3. They survive one region plus one zone, from three regions up.

## Options

| Option | Why not |
|---|---|
| Two voters a region, and one more | The smallest set that meets 2. With six regions, 7 of its 13 voters fit in three regions, which breaks 1 |
| A majority of regions, each by two of its zones | etcd Raft has no such quorum. It needs the same 18 replicas |
| One voter a region, which is itself replicated over the zones | The least wide-area traffic, but Raft's storage would be another Raft group. Not built |
| Move a region's voter when its zone fails | The move needs the quorum that simultaneous failures have removed |
| **A voter in every zone** | Chosen. Smaller clusters already had it. More than half of 3R voters cannot fit in R/2 regions |

## Cost

Six idle regions with the round trips of `--rtt zalenta`, alternating runs, on a machine with a load average above 45. Traffic is the sum over all
30 directed links between regions. The CPU figures are noisy.

| Voters | KB/s | Cores of all 18 nodes |
|---|---|---|
| 6 | 236 to 243 | 3.11, 2.75, 2.74, 2.43, 2.70, 2.67 |
| 18 | 330 | 3.24, 2.86, 3.48 |
| 18, followers send no distance probes (only to measure them) | 266 to 269 | 2.51, 2.59, 2.64 |
| **18, followers probe in every third round** | 289 to 290 | 2.68, 2.60, 2.72 |

The guess was that heartbeats and the idle batches of `world` would dominate. Two thirds of the increase were the [probes](slow-leader.md) between all pairs.
Probing only one node of each other region would save more, and was dropped on paper: with zones down, followers would underestimate
their distance to a quorum, and each new leader would hand over again.

Writes cost more. Inserting 10 MB into `world` moved 96 MB between the regions before, and 194 MB now. The median latency of nine small inserts from eu was 242 and 234 ms.
A mirror could read from its own region's voter and save a quarter of that. It was not built: a mirror tells a stalled source from an idle log by following the leader.

## Migration

Raft changes several voters through a joint configuration, because a quorum of the old set and one of the new set could otherwise act at the same time
without a common member. An upgrade stops all nodes, and the new build never counts by the old set. That leaves one danger: the 12 added voters are a quorum, and empty.

| Option | Why not |
|---|---|
| Joint consensus with `ConfChangeV2` | Needs entry types and a configuration in the log's format and in snapshots. A wiped replica would not know which quorum must fence it |
| Treat the added voters as wiped | They would wait for a leader that 6 of 18 voters cannot elect |
| A second group that imports the first one's log | Two groups for one stream, and a closing entry |
| **Treat them as having the oldest possible disk** | Chosen. It adds no message and no format |

A replica without a mark [needs a proof](log-rejoin.md) before it votes, and no node has a mark after the upgrade. Each waits for every peer, and then votes only in a later
term and for a log as long as the longest of theirs. The longest has every commit, by Raft's election restriction. So all voters must be up once.

The added voters would also make up for any number of wiped former ones, where the former group would have stopped. So an empty replica keeps waiting if a
majority of the former voters has lost its data. `TestAddedVotersLoseACommitIfDisksAreTrusted` shows the loss without the proof.

`TestUpgradeGivesEveryZoneAVoter` opens the files of five released regions. By hand, six released regions were killed under global and `world` writes, and one former
voter was wiped. The new build served after 12 s with every acknowledged write, and went on committing without the zones of all six former voters.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Logs

Every log is a Raft group. A region's own log and its mirrors of the other logs each have one replica in
each of its three zones. The groups of the global log and of home `world` span the regions. All replicas on a node share one
write-ahead log in the data directory: `log/` holds the public sections, and `personal-log/` the
personal ones.

Those two groups have a voter in every zone, so a commit is on disk in a majority of the regions. They keep committing without one zone of
every region or, from three regions up, without one region and one more zone. Their leader sends each batch to every other region four times:
to three voters and a mirror.

This page covers what the logs do about lost disks, slow nodes, wrong clocks, nodes that stay down and large records, how they reach a high rate, and when they hold write sets.
