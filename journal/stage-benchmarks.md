# The stage benchmarks

## Problem

The peak needs about a thousand cores, so the ceilings of a zone and of a log were only estimates.

## Design

- `BenchmarkApplyRate` has made-up records and a fixed share of replays. Here real dry runs and the production resolver decide. Records have 239 public bytes, against 238 in a real cluster.
- Each node is a process, since one shared collector would distort the CPU figures.
- The simulation repeats some steps of the gateway and the submitter, in `dry_run.go`. A change to what gateways submit must be made there too.
- The report first blamed the CPU if threads waited for half as long as they ran. That fired at 4.7 of 12 cores, so the ratio is now 1. The meters took 0.55% of the servers' profile.

## Figures

These are single runs on a busy VM, on 12 reserved cores with a million riders unless noted. Windows of 3 to 5 s include few checkpoints and little compaction.

| Zone, offered a second | Local replays | Applied a second | µs a copy | Busiest consumer | Catch-up a second |
|---|---|---|---|---|---|
| 100,000 | 4.4% | All | 52 | 35% | 218,000 |
| 200,000 | 7.3% | All | 47 | 67% | 199,000 |
| 400,000, on 20 shared cores with two million riders | 9.6% | 24,700 | 316 | 100% | 29,200 |

At 100,000, the consumer is 43% of the profile, the homes' own goroutines 25% and peer links 13%. SQL is 12%, within the first two.

The zone does not degrade gradually. At 400,000, `Executor.Tick` is 38% of the profile, and the consumer's `Run` 6%: the periodic work scans the pending transactions, and leaves little time to finish them.
`BuildQuarantine` is 18%, `requestMissingInputs` 6%, and `collectDigest`, `ListBlockedTimes` and `answerInputsRequest` 5% each. The benchmark has no other zone that could supply inputs, which may make this worse.

| Log, offered a second | Nodes a zone | Committed | Slowest mirror | Leader's pass |
|---|---|---|---|---|
| 250,000 | 6 | 73,100 | 68,100 | 94% |
| 130,000 | 3 | 79,100; 71,000 | 71,500; 68,400 | 66%; 68% |
| 100,000 | 3 | 92,900 | 77,700 | 69% |

All these runs lacked CPU, and the leader changed in at least one. So they show neither the log's ceiling nor that of the mirror window. In the first, the leader's pass was 43% of its profile
(receiving submissions 12%, resolving 10%, slicing 9%), and reading peers' frames 27%.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Stages

Two benchmarks predict a large cluster on one machine. Each node is a process with the production code of its stage, real files and TCP, but without TLS or
file encryption. Both report each serial stage and the bottleneck, and exit 1 if their result is wrong.

```sh
bin/domicile bench zone --rate 400000   # one zone of six nodes applies the logs of all six homes
bin/domicile bench log --rate 250000    # one log with five mirrors, 300 ms away
```

| Flag | Default | Meaning |
|---|---|---|
| `--duration` | 10s | The measured window. A phase that takes over 10 minutes fails |
| `--riders` | 2,000,000 | Of all regions. They have no finished trips. With too few, conflicts rise and trips lack drivers |
| `--nodes-per-zone`, `--memory-mib` | 6, 8192 | The measured region's nodes, and each one's memory |
| `--input-dir D` | | Keeps the generated input, for later runs with the same options. Delete it when the sequencer or a format changes |
| `--data-dir D` | the system's | Holds the nodes' temporary files |
| `--profile-dir D`, `--json` | | Each node's CPU profile of the window; the report as JSON |

The input is the `full` mix without erasures and global writes. A simulation (`tools/stagebench/simulation.go`) generates it first: it dry-runs each transaction
on rows that are 10 to 20 ms old, and the production sequencer decides which are resolved, repaired or validated. It does not model reads of pending writes, which would add a few replays.
The defaults take minutes to generate, and about 16 GiB of memory.

| | `zone` | `log` |
|---|---|---|
| Runs | The executors and storage of one zone of `in`, and the slicing of batches. Each home's batches arrive after its wide-area delay | The log servers of `in`, and of three nodes in each other region. The other 12 nodes of `in` submit records, and every node subscribes |
| Omits | Raft, the write-ahead log, reads, and the other zones, so no replica supplies late inputs | Execution, slicing at the mirrors, and the other homes' records. A dropped record is not sent again |
| Measures | The rate and CPU for each copy while batches arrive in real time, and then for an equal backlog. A second figure adds the checkpoint of the rows that are unsaved at the end | The committed and mirrored rates, commit latency, and the leader's CPU for a record |
| The rate is held if | The zone finishes at most 250 ms late | 99% of the offered rate commits, and no mirror ends over 250 ms behind its link's delay |
| Checks | Every stored row equals that of serial execution | Every mirror replica has exactly the records that their gateways saw commit, at the same positions |

All 18 replicas of `log` write to one disk, which is over 1 GB a second at the default rate. With `--data-dir /dev/shm` the run shows the other limits.
