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
