# Ordering: one log for each home, replayed everywhere

## Problem

Transactions need one serial order. Local ones must not wait for another region, a cut-off region must keep
committing, and personal values must not cross a border. A few rows, such as corporate accounts, are hot and are
also written across borders.

## Options

These figures come from a dependency model with free CPU, made before any code: 20,000 transfers a second, 5% of
them cross-border. Each cell is local p50/p99, then cross-border p50/p99, in ms.

| Design | Mild skew | Others' latency with one region 800 ms slower | Zipf 1.0 |
|---|---|---|---|
| Global epochs, as in Calvin | 148/158, 148/158 | 943/958, 943/958 | 148/158, 148/158 |
| Homes exchange reads and ship effects | 8/8, 208/308 | 8/8, 168/288 | 1,015/3,777, 1,191/4,013 |
| The same with a witness, so that a cut cannot block the majority | 8/8, 266/316 | 8/8, 246/306 | 16,544/48,223, 16,932/49,138 |
| Replay of redacted logs | 8/8, 266/316 | 8/8, 246/306 | 8/164, 266/316 |

Global epochs make every commit wait for the slowest region. Exchanging reads puts a wide-area hop in each link of
a chain of conflicts. Replay waits only for logs, so the wait does not grow with the chain. Only replay was built.
The running system has a cross-border median of 276 ms (`baseline.md`) against the model's 266.

The model hides replay's price, since its CPU is free: all 18 zones execute every write.

## Decisions inside it

| Question | Choice | Rejected, and why |
|---|---|---|
| How do certificates reach every region? | The home's leader puts the newest of each witness in its batches, so they are durable and relayed with the log | A protocol of their own would need its own storage, retransmission and detours |
| Does the home wait for that batch? | No. The leader announces a certificate to its own region's executors at once, because the witness already holds it durably | Waiting cost a seal and a sync on every cross-border commit |
| How does an erasure sent abroad reach the home? | As a record that the home's leader positions, like a local one. It has no personal section | Forwarding the statement to a gateway would be a second path with its own retries and unknown outcomes |
| What do shards exchange for a bounded add? | The row with its lowest and highest possible value. Each writer then decides alike | Exchanging the guard's outcome needs the owner to evaluate part of a program that it may lack the inputs for |
| What does a checkpoint wait for? | Nothing. Pending transactions and unacknowledged inputs are part of it | A checkpoint at a position below everything pending would stop for as long as a cut lasts |
| How are messages encoded? | A small codec that decodes in place | Protocol buffers allocate for each field of a record, which is decoded 18 times. This was reasoned and not measured |

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Positions and eras

A position (`base/txn/position.go`) is `(era, time, tie-break)`, compared in that order. It is the one
global order, and a session token is a position.

A region's log has one or more partitions, each a Raft group over the three zones. The leader gathers records
into a batch and *seals* (`log/sequencer/schedule.go`) it with its clock: no later batch will hold a
record at or below that seal. It seals every 5 to 10 ms when busy, and every 10 to 50 ms when idle, because an empty batch
tells the other regions that nothing happened. A home's *frontier* is the lowest seal of its partitions.
The log of home `world` works the same way, in one group that spans the regions.
That group and the global log have a voter in every zone, so they survive the loss of one zone in each region.

Each batch of the global log (`exec/globallog/history.go`) opens an *era*. The catalog and the `global`
tables are constant within an era and every node holds them, so reading them needs no coordination. An era is
scheduled far enough ahead for all regions to enter it together. A cut-off region stays in its old era, so
its transactions sort before the global writes that it has not seen. Start times ascend with the eras, so a node ignores
a higher era with an earlier start than its newest: a recovery has given that era up.
