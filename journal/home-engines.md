# An engine for each home

**Problem.** One goroutine and one latch served all homes of a node (`home-isolation.md`). `BenchmarkApplyRate` showed the cap: 48,000 to 53,000
transactions a second, where one 8-core node needs 75,000 beside 60,000 reads.

## Options

Only the last was built.

| Option | Assessment |
|---|---|
| Independent engines that treat each other as peers of the exchange | Each home of a cross-border transaction would evaluate it, and one could finish it before a checkpoint and the other after. That needs an outbox between homes, and new formats |
| A lock for each home; a cross-border step takes all of its homes' | The smallest change. But the log consumer then waits for a busy home, and every home waits for the consumer |
| Homes in parallel, then cross-border work alone, in each round | Every round lasts as long as its slowest home |
| **Home engines, and one coordinator that sends them messages** | Below |

## Design

- A `homeEngine` owns its version log, latch, pending transactions and parked reads. It decodes its own records, a few thousand keys at a time, so a backlog stays encoded.
- The `Engine`, on the log consumer's goroutine, keeps the commit rule, the exchange and the outbox, which therefore need no lock. It evaluates the *distributed*
  transactions, which are cross-border or span nodes. Each home installs the placeholders, gathers the inputs and applies the writes of its part.
- **A turn of up to 256 keys runs on the consumer's goroutine.** Only a longer one wakes the home's own, so light load causes no new wakeups.
  A home's tick waits up to 60 ms for a turn that it takes anyway.
- A checkpoint pauses all homes and drains the mailboxes. No transaction is then finished in only some homes, so the format did not change. A quarantine and a
  copy between regions use the same barrier.
- The homes divide the row cache in proportion to their recent insertions, which keeps a row about as long as one shared log would.
- The simulation runs the turns of two nodes in three as events of their own, so the seed orders them. Interleavings within a turn are left to the race detector and to
  `TestConcurrentHomesMatchSerialExecutionAcrossRestarts`.

## Measurements

`go test ./internal/exec/executor -run '^$' -bench ApplyRate -benchtime 500000x` feeds one node generated logs of six homes: 83% write sets, 10% local programs and
7% cross-border ones. Storage and checkpoints are real. There is no network, no exchange between nodes, and hashing stands in for SQL. The runs alternated on 8 cores of a shared
machine, and each lasted 3 to 10 s, too short for compactions to settle. CPU is that of the process, reads included. Old is `dbd89b5`.

| Offered rate | Build | Transactions a second | CPU µs each | Read p99.9, µs |
|---|---|---|---|---|
| Unpaced | Old | 48,160, 52,081, 53,328 | 39.1, 35.3, 35.8 | 858, 751, 891 |
| | `09eaf3e` | 129,463, 147,801, 149,654 | 33.6, 29.5, 29.4 | 1355, 1176, 1206 |
| 75,000 | Old | 52,911, 55,072, 50,363 | 34.6, 34.0, 36.4 | 939, 540, 1030 |
| | `09eaf3e` | 74,982, 74,965, 74,930 | 33.5, 35.4, 33.4 | 343, 391, 475 |
| 15,000 | Old | | 36.5, 36.7, 37.2, 34.8 | 376, 357, 334, 292 |
| | The split alone, `0f96d6c` | | 39.3, 39.1, 40.1, 38.9 | 241, 254, 291, 297 |
| 15,000, later | Old | | 41.1, 39.4, 40.3 | 628, 576, 697 |
| | Cross-border transactions reused, `d2b5daf` | | 37.4, 42.8, 41.1 | 266, 618, 456 |
| | And ticks that wait for a turn, `09eaf3e` | | 39.1, 43.9, 40.7 | 331, 633, 391 |

The split alone cost 8% at a moderate rate, in part for three allocations of a transaction where there had been one. With their reuse it is 0 to 2%, within the noise. The waiting ticks gain only on idle nodes.

On real clusters of two regions, old and `d2b5daf` at the same time, **the executor's goroutines use 5 to 18% more**, and the whole node about the same:

| Layout | Executor CPU s, old / new | Server µs a transaction, old / new |
|---|---|---|
| 1 node a zone, 2,000 a second | 7.7 / 9.0 | 1,892 / 1,912 |
| 3 nodes a zone, 1,000 a second | 7.7 / 8.2, 6.5 / 7.7, 7.1 / 7.5 | 4,873 / 4,787, 4,759 / 4,965, 5,285 / 5,264 |

**Roofline.** In an unpaced profile the homes took 21 µs a transaction and the consumer 3, plus about 1 for routing. The largest home has 30%, which allows
160,000 a second, and the consumer about 250,000. In a zone of several nodes the consumer also evaluates the local programs that span nodes, so its bound is lower. That was not measured.

## The cost of one copy: target missed

The target is 25 µs in a zone of one or six nodes. `scripts/profile-replay RATE RIDERS SECONDS --nodes-per-zone N` measures it, but half of its copies in two regions are of the zone's own home.
On this machine, with a load average of 50 to 120:

| Layout | Total | Executor | Of that, SQL | Writes | Decoding and routing | Checkpoints |
|---|---|---|---|---|---|---|
| 1 node, 3,000 a second | 45 | 33 | 5 | 6 | 5 | 10 |
| 1 node, 2,000 a second | 44 to 52 | 40 to 44 | 6 to 7 | 5 to 7 | 4 to 6 | 4 to 5 |
| 6 nodes, 1,000 a second | 183 to 206 | 164 to 185 | 26 to 31 | 13 to 14 | 13 to 17 | 9 to 10 |

`resolver.md` found such load to inflate these figures about threefold, so one node may meet the target on a quiet machine, and six will not. The roofline is 12 µs for installing, plus 7% of a replay.
The two attempts are write sets (`resolver.md`) and shipping writes inside a zone (`version-log.md`). Home engines divide the work among cores, and do not reduce it. What would close the gap: a higher rate, since
each of six nodes wakes for every batch of every home however few records it gets; and one writer of a zone evaluating a program, since SQL alone is four times that of one node.

## The idle cluster

The executors take 8 to 9% of the CPU of 18 idle nodes, before and after, and their ticks under 4%. Handling peers' messages takes 42%, Go's scheduler 20% and log writes 13%. So the executor's own tick stays periodic.
Letting the homes' ticks wait for a turn took the shards' CPU, over 18 nodes and 20 s, from 0.81, 1.26 and 0.94 s to 0.72, 0.83 and 0.78.

## Wrong guesses

- The simulation seemed enough to check the split. It passed although inputs that arrive before their record were never claimed, because a request repairs that after 100 ms. The linter found the unused function.
- Discarding the transactions of several homes one call at a time was safe only while nothing ran between the calls. It needs the barrier.
- A record that its home has finished looked finished. Until the consumer has collected it, the journal of outcomes lacks it, and `transaction_status` would have answered "aborted".
