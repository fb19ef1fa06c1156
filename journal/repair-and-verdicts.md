# Repairs and verdicts

## Problem

At 200,000 transactions a second, `domicile bench zone` replayed 12.7% of them: 6.4% local ones with a stale read, and all 6.3% that are cross-border.
A replay cost about ten times a write set, in each of 18 zones.

## Design

| Question | Choice | Rejected, on paper |
|---|---|---|
| When a repair runs | At the end of its own batch, on workers, for at most 2 ms, and later [one seal interval](peak-on-real-machines.md#what-limits-india-once-the-gates-are-spread). Records that write each other's stale rows go in successive rounds, so a hot row's updates are repaired in turn | In the next batch: 10 ms more for a twentieth of the writes, which is the p99. On the pass itself: a compilation would stop Raft. At the gateway: two more messages, and two write sets under one ID |
| Its other inputs | Each submission carries the rows that it read, up to 4 KiB | Reading them at the leader, which owns few of them |
| The newer rows | A ring of 1 MiB with a direct-mapped index, compared by full key | A map of slices, which would keep messages and their personal sections in memory |
| The second validation | The repair's own read set, from the gateway's frontier. Each stale row must still be the one that it used | Checking only the writes since the repair began. The model shows a wrong guard, since the slack of an add dates from the gateway's read |
| Personal computations and `nextval` | They are repaired too. A repair is a replay, so it checks the memo, and its results follow from public data | Excluding them |
| Where a cross-border write set is logged | In the verdict, and only that home's part, by index in the footprint. Records keep their format, and an invalid verdict costs no bytes | In the record, which would repeat it in each home's log |
| Executing a validated record | The parts of an ordinary distributed transaction, without the exchange and SQL. The responder tells the gateway to use its own results | One resolved record for each home, which a checkpoint could separate |

## Checking it

`models/resolver` has two homes and 18 mutants. The simulation has 12 new planted defects, and now compares the zones' digests with serial execution, which covers every installed write.

- Forgetting the verdicts at a restart passed 24 seeds, since a node that cannot get inputs takes a snapshot. The oracle now refuses any request for the inputs of a validated record.
- **F540 was a lost write, and 250 seeds missed it.** A gateway used to discard its observations at the first foreign read. That also hid a flaw by which a write set could name a home that its record had dropped.
  `domicile check` showed it within 10 s, and had not been run before the change landed. [The bug's file](bugs/bug-f540-write-set-outside-its-homes.md) has the rest.
- A position allows no time to transfer a write set, so a large one could make every attempt late on a slow link. That came from review, and is why the limit is 32 KiB.

## Measurements

`domicile bench zone --rate 200000 --duration 5s`, on 12 reserved cores of a busy machine. One binary applied the three inputs in turn.

| Input | Replayed | µs a copy, in real time | With the last checkpoint |
|---|---|---|---|
| Neither | 12.7% | 39.1, 39.6, 52.0 | 42.0, 42.7, 54.7 |
| Repairs | 7.2% | 29.1, 30.7, 36.5 | 32.1, 33.0, 39.6 |
| Repairs and verdicts | 3.0% | 25.9, 29.3 | 28.2, 31.6 |

In the third round the first input held only 157,000 a second, and the last ran out of time. So the gain of verdicts rests on two runs.

This input has no global writes. On a real cluster of 18 nodes in three regions, at 4,000 a second on 100,000 riders, one run each: the share without a replay rose from 88.8 to 92.5%, and
the wide-area bytes from 593 to 614. Server CPU did not change (1,980 and 1,998 µs), since fixed costs dominate at that rate.

That build gave `complete_trip` no verdict: its foreign values are measured by their home, and the gateway took them for copies. A trace of the attempts showed it, and the shares above were not measured again.
In that trace a validated record was as fast as a replayed one (p50 266 ms for both), and 0.3% of the attempts were late or stale.

Contended workloads, in one region of six nodes, in server µs for a transaction:

| Workload | Neither | Both |
|---|---|---|
| Transfers, Zipf 0.99, 12,000 a second | 354, 378, 456 | 391, 404, 417 |
| Order entry, 600 a second | 5,698, 7,181 | 4,661, 5,491 |
| Order entry, 1,000 a second | 4,381 | 5,932, and only 915 completed |
| Ledger, 6,000 a second | 725 | 766 |

These vary too much to show a gain or to exclude a loss. Only 4% of the transfers are repaired, probably because a hot row stays unknown once one of its writers is replayed.

## Why verdicts were off by default

A verdict compares versions, not values. So a region whose copy of a foreign row is wrong, despite its checksums, could write that into the row's home, and no digest differs. A replay kept the home's row, and showed
the difference. Single-home write sets have always had that flaw within their region. The home would have to compare a hash of each row that was read, which its leader does not have.
So cross-border write sets were behind a switch, until [the homes confirmed the rows](read-confirmation.md). The figures above are with both repairs and verdicts.

## Not built

**Newer rows in verdicts.** In the input above, 71% of the cross-border records have all their verdicts, and for 96% the leaders know every newer row. The difference, 1.6% of all transactions, could replay
without an exchange. That needs 132 more bytes for each cross-border record, on top of 476 in its fragments and 162 in its verdicts. It would save less than 1 µs a copy, by proportion, since the SQL remains.

**Reads across a change of era.** Each global write invalidates the records in flight. At one a second that should be 1.5% of the local records and a quarter of the cross-border ones, by the length of their windows.
A gateway could name the later eras in which nothing that it read has changed. But the leader must then know of every fragment in those eras, and a new one may have truncated some. So batches would need the highest era of a fragment.
Or an owner, which holds such fragments, could refuse the crossing in its provenance. On 48 machines at 80,000 a second, 4.3% of the commits were replayed, for about 7% of all CPU time, and eras explain two thirds of them by estimate.

**Work off the leader's pass.** The pass still decodes each read set and record, and waits for the repairs. What repairs and verdicts cost `domicile bench log` was not measured.
