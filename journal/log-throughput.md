# The throughput of a log, and its fixed cost

## Problem

One log with five mirrors, 300 ms away, must take 250,000 records a second. On 12 reserved cores `domicile bench log` committed 75,000, and on an idle machine of 32 it dropped a quarter of the records or more.
The leader's pass was always busy: it decoded, validated, encoded, replicated and sliced.

The reserved cores share their caches and their disk with other work, at a load average of 40 to 90. The benchmark's 33 processes wait there four times as long as they run, so only the idle machine shows a ceiling.

## Result

These are alternating runs on the idle machine, with 2.02 million records offered at 250,000 a second. They precede verdicts and the validation worker.

| Build | Dropped records | Busiest pass |
|---|---|---|
| `5d7cef4` | 932,329; 580,811; 527,777 | 100% |
| `4b478c9` | 139,231; 0; 0 | 100, 92, 87% |

The first pair also generated the input, and the host withheld CPU time from it.

## Changes

| Change | Its own figure |
|---|---|
| One pass over the records selects every subscriber's slice, on a worker | Slicing was 21% of the pass, and allocated for each record |
| The receiving goroutine decodes a submission, and one for a loaded log causes no pass | `Step` was 32% of an overloaded pass, and `Enqueue` takes 0.13 µs |
| Read indexes come from a copy that a replica publishes before each message that it sends | Not measured alone |
| Validation and encoding run on a worker, between the seal and the append | They were 73% of the remaining pass. At 125,000 a second it fell from 100% busy to 27% (single runs, the second with a change of leader) |
| Prefetching the next submissions and the mark table | 3.34, 3.20, 3.38 µs a record to 3.19, 2.86, 3.01, in alternating runs of the sequencer alone |
| The window is twice the bandwidth-delay product | In the test's model of a link with 250 ms, 32 MiB/s becomes the link's rate, up to 256 MiB/s |
| A full batch or mirror entry no longer waits for the next 10 ms | At 250,000 a second a mirror could append exactly the log's rate, and so never caught up |
| A second sealed batch may wait for the worker | Before it, 350,000 offered gave 251,000 on the idle machine, with the worker 75% busy (a single run) |
| Executors that are behind share each read of a batch | One read and one slicing instead of one for each node of the zone |

### Compression

These are 40 MiB of the generated log of the reference workload, in blocks of each size. Times are µs for a record of 240 bytes, from one run.

| Block | Zstandard's fastest level: ratio; encoding; decoding | S2 |
|---|---|---|
| 1 KiB | 1.46; 6.6; 1.8 | 1.32; 0.9; 0.2 |
| 4 KiB | 1.88; 3.4; 0.9 | 1.51; 0.7; 0.2 |
| 32 KiB | 2.23; 2.6; 0.6 | 1.66; 0.7; 0.2 |
| 512 KiB | 2.35; 2.7; 0.5 | 1.71; 0.7; 0.2 |

Zstandard costs 3 µs more for a record and its five copies, and saves 190 wide-area bytes more. It is in the feed and not in the transport, which would compress each batch five times.
One goroutine was 61 to 80% busy with it at the target, so a batch is now compressed in chunks. In `bench log` the wide-area bytes of a record fell from about 1,300 to between 380 and 480. That overstates the gain,
since its gateways give all records of 2 ms the same times.

## The fixed cost

18 nodes in six regions, at 1,500 transactions a second, spent 19% in passes and 8% in writing the log, besides the wake-ups. The profile is flat: every 5 to 10 ms a node steps six Raft groups whose state has left the cache.
`TestFixedCostOfAnAppendInterval` has the counts. **The fixed cost has hardly fallen.**

| Attempt | Result |
|---|---|
| A pass ticks only the replicas with input or a deadline. Kept | The pass without its sends took 17.0 and 17.4% instead of 17.8 and 19.0%. The totals show no gain: 4,083 and 4,298 µs against 4,041 and 4,248 |
| A loaded log stays at 10 ms through two small batches. Kept | Under 105 batches a second instead of 139, for 1,100 random arrivals a second |
| The leader postpones its own sync by 100 ms (`4009ef02`). Rejected | Writing fell from 8.9 to 6.7%, and the total from 4,311 and 4,152 µs to 4,094 and 4,138. Latency was no worse on the one shared disk. But each commit then waits for the slower follower, and a hedge would fire exactly when the disk is busy |

These were estimated from the profile, and not built:

- Sending a mirror's commit index with its next append saves two of six messages, or 1.5%, and delays foreign batches by 10 ms in two zones.
- Sending to remote regions every 40 ms saves 4%, and keeps each cross-border write pending for 10 ms longer.
- One Raft group for all five mirrors would remove about half of the Raft steps. It needs a migration of every log, and a retention for each stream within a group.
- Empty slices share their write with the other streams' slices, and carry the frontier.

## The latency of a write

A write took 13 ms longer than a read, of which 5 were the mean wait for a seal. From 5,000 records a second a log now seals every 5 ms again. That threshold is where the further appends should cost 3%, and was not tuned.
These are alternating runs of one region of nine nodes at 15,000 a second, on the idle machine, with the invariants checked. Reads were unchanged.

| Interval | Write p50 / p99, ms | Server µs | Busiest `log_write` |
|---|---|---|---|
| 10 ms | 19.7 / 34.8, 18.8 / 29.6, 18.7 / 29.0 | 810, 744, 725 | 11% |
| **5 ms** | 15.5 / 29.8, 14.7 / 23.6, 14.8 / 23.7 | 842, 755, 836 | 21% |

It meets the limit of 25 ms in two of the runs, for 11 to 111 µs more. I expected 15.

The 5 ms interval was suspected of the cost of `hot-account`, and explains about a third of it. These are alternating runs of two regions at 15,000 a second.

| Build | Server µs | Write p50 / p99, ms |
|---|---|---|
| `74db538` | 202; 187; 184 | 12.3 / 18.9, 12.2 / 18.7, 12.1 / 18.7 |
| `d002cc06` with 10 ms | 222; 207; 216 | 12.7 / 25.9, 12.2 / 18.9, 12.5 / 19.2 |
| **`d002cc06`** | 223; 224; 239 | 9.5 / 13.9, 9.5 / 14.1, 9.7 / 14.1 |

The rest is flat: the [confirmation](read-confirmation.md) and its sockets, the verdicts, and 1.7% for a scan of the uncertified transactions in every turn, which now follows only new evidence.

## Not built

**Moving mirrors to other nodes.** Voters are fixed, so it needs a second layout that every stored cluster must record, and at low rates it multiplies the syncs by up to five. The ceiling that it was to remove was
slicing, which now has a worker for each home. Zones of six or more nodes spread the mirrors' leaders instead, which needs no migration and has no figure of its own. One node of each zone still carries all mirrors' traffic.

**One message for several submissions.** The transport already writes a gateway's submissions together. What a message costs beyond that, about 1 µs, is on the receiving goroutines and not serial.

## Wrong guesses

- That a larger window was enough. Above a round trip of about 450 ms, a mirror at 30 MB/s never caught up: it took the pause after each window for a stall, changed its source, and began at 8 MiB again.
  A source that only awaits acknowledgements now counts as progress. Batches of an earlier session also gave a round trip near zero, which kept the window small.
  At 1.1 s the mirror still changes its source about ten times, and needs 10 s before it gains on the log.
- That a mirror should wait longer for its preferred source to answer. It then succeeded in moving there, and the pause between its own voter and the distant leader failed `TestCrossRegionLogsServeOverSlowLinks` on 15 of 20 seeds. It now keeps the old source until the new one answers.
- That cache misses were most of validation. Prefetching gained 9%, and the rest is flat.

## On an idle machine

Each row has three runs of 8 s at 250,000 records a second, on 32 cores. Neither holds the rate.

| Build | Committed a second | At the slowest mirror |
|---|---|---|
| `a2cb8a9`, with verdicts | 215,000; 231,000; 243,000 | 178,000; 106,000; 229,000 |
| `0372338`, without | 250,000 in each | 112,000; 113,000; 118,000 |

In the run that mirrored 106,000, `log_compression` was 99% busy. A guess is that the batches of a leader that keeps up are too small to be compressed in parallel. The second row's stages were not recorded.

## Sharing frames between mirrors

The cause was the cache of eight frames, which covered 40 ms. Mirrors that were further apart each compressed every batch again, on the one worker, and fell further behind.
A frame now stays until every mirror has been sent it, up to 32 MiB. These are alternating runs of `bench log --rate 200000 --duration 5s` on tmpfs, on 12 reserved cores of a busy machine.

| Cache | At the slowest mirror, a second | Mirror lag, ms | Commit p50, ms |
|---|---|---|---|
| Eight frames | 102,000; 88,000; 101,000 | 3,104; 3,467; 3,125 | 12; 14; 11 |
| **Until all mirrors have it** | 200,000; 200,000; 210,000 | 27; 26; 28 | 15; 23; 99 |

Commits are slower, probably because the 15 mirror replicas now do twice the work on the same cores. Those cores did not hold 250,000 with either cache.

Validation is the next ceiling. It takes 2.1 µs of CPU time for a record, and compression 2.1 µs on up to four cores.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Throughput

One goroutine at a time runs the Raft groups of a node, in a *pass*. The work for each record is done elsewhere, in stages that run in parallel:

| Work | Runs on |
|---|---|
| Decoding a submission's header, decompressing batches, and answering a read index | The goroutine that received the message |
| Validating and encoding a batch | One worker of the leader, for which at most one more sealed batch waits |
| Slicing a batch, once for all subscribers | One worker for each home, on every replica. Each replica feeds its own zone |
| Compressing a batch, once for all mirrors | One worker for each home, on up to four cores |

A batch under 32 KiB stays in the pass, because waking a worker would cost more. A batch holds at most 1 MiB, and a full one is followed by the next within 5 ms.
A log seals every 5 ms while it has records. Between about 800 and 5,000 records a second it seals every 10 ms, which halves its syncs and adds about 3 ms to a write.
In zones of six or more nodes, the mirrors' leaders start in different zones.

| Between regions | Rule |
|---|---|
| Compression | Batches of 16 KiB to 2 MiB travel as Zstandard frames, which are 2.3 times smaller for the reference workload. `disable_compression` turns that off |
| Window | A mirror may have twice its link's measured bandwidth-delay product in flight: at least 8 MiB and at most 64 MiB, before compression |

For executors that are behind another home's log, a replica holds the slices of up to 32 MiB of batches each, so that it reads each batch only once.

### Large records

A node's logs share one event loop, and copying a large record delays its heartbeats. On receiving a
message of 4 MiB or more, a leader tells its followers to allow 40 ms of silence for each MiB. If it
fails during that time, it is replaced up to 3 s later than usual.
