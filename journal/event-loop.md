# Sessions on an event loop

## Problem

Reads cost half of the CPU. Each one woke a goroutine twice, for its input and for its read index, and a batch of a dozen ran on up to four threads.
A server without SQL needs 11 to 16 µs for a request with event loops, and 31 to 36 with a goroutine for each connection.

## Design

A hand-written state machine would have needed a second copy of the protocol's control flow, and another path for TLS. Instead a session stays blocking
code and runs as a coroutine (`iter.Pull`). Its frequent waits park it, and one worker resumes the ready sessions in turn.

I first planned to mark every call that may block. Any missed one, such as a disk read inside Pebble, would have stalled all clients. So the loop relies only
on its newest worker, and starts another when a task has waited or run for 1 ms. The same rule adds workers under load.

## Measurements

An idle 32-core VM, three runs in turn. Figures are server µs for a transaction with its reads.

| Change | Conditions | Before | After | Kept |
|---|---|---|---|---|
| The event loop (`17ea99b`) | 18 nodes, 10,000 a second, 10 s | 1,579, 1,567, 1,575 | 1,511, 1,538, 1,517 | Yes |
| A remote read overlaps its read index (`c079977`) | One region of 9 nodes, 10,000 a second | 1,201, 1,160, 1,145 | 1,192, 1,068, 1,116 | Yes |
| Profile-guided optimization of `0ef55d6`, with a profile of three regions | 18 nodes, 15,000 a second, 16 s | 1,201, 1,115, 1,117 | 1,191, 1,146, 1,190 | No |
| Wait for the index before allocating, and pool a read's state (`a978103`) | One region on shared 8-core VMs, 3,000 a second, six runs | 982 to 1,286 | 1,028 to 1,201 | No |

The loop has a cost: the median read went from 5.5 to 7.6 ms to 7.0 to 7.7, because a batch runs in turn. With all changes through `b4468d2`, 64 closed-loop clients
get a fifth fewer index scans a second from one node a zone than on `e670546` (35 to 38 µs apart, against 28 to 29), for a sixth less CPU each. A prepared point read
went from 71 to 78 µs to 63 to 67, and with three nodes a zone from 207 to 253 to 196 to 204. The targets are 25 and 40. One client's `COPY` became 10 to 25% slower.

## Wrong guesses

- **Hand-offs are most of a read.** On 8-core VMs the loop gained 8 to 26%, and I expected that on the full cluster. It gained 4%. The scheduler had been only 5% of that profile.
- **The compiler could recover the rest.** The profile is flat. I infer cache misses from where its samples lie: on the first touch of a connection's buffers, of a new object and of a row.

## Prefetching a session

A profile put a read's samples on the returns after each wait, which touch a cold stack. So a task now prefetches its stack and state when it resumes.
One region ran 3,000 transactions a second on an 8-core VM. Its speed varied by 40% between sets of runs, so the last column divides the samples of reads by those of `sendto`.

| Change, each with those above | Server µs, two runs | Read samples for each `sendto` sample |
|---|---|---|
| None | 1,126, 1,040 | 3.53 |
| Prefetch on resuming (`2c57864`) | 900, 936 | 3.16 |
| Wait for the read index before executing (`cac7f11`) | 931, 809 | 2.80; in the second set 2.83, 2.89 |
| Reuse a read's memory (`0dbe7e7`) | Within noise | 2.62, 2.77 |
| Prefetch sockets and the generator's connections (`ddd22f1`) | Within noise | 2.83, 2.76 |

**On 18 nodes at 10,000 a second they saved no CPU time:** 1,391, 1,413 and 1,407 µs for `b4f2f17`, against 1,395 and 1,428 for `c6334ca`, whose other run timed out on a starved host.
In the two complete pairs the read p99 fell from 26 to 21 ms and from 16 to 12. I infer that the time went into smaller batches, as [before](one-machine-cpu.md). The last row shows no gain alone.

## The tail at 15,000 a second

Even the smallest region had spikes, at the same moments as the others. These runs had 300,000 riders and lasted 16 s.

| Attempt | Before | After | Kept |
|---|---|---|---|
| 8 scheduler threads a node instead of 3 (`14ba5b9`) | 1,208, 1,151, 1,169 µs; read p99 6,279, 50, 35 ms | 1,227, 1,225, 1,228; 86, 45, 35 | No |
| The generator collects less often, and spreads its samples (`dbd89b5`). Not run in turn | Its own delay at p99.9: 120, 32, 13 ms | 21, 11, 9 | Yes |
| Time slices of 0.4 ms instead of `SCHED_BATCH` (`d178ed3`) | 1,309, 1,197, 1,178 µs; read p99 825, 62, 35 | 1,282, 1,230, 1,255; 229, 179, 241 | No |
| Log segments rotate at different times (the same runs; `f49bd39`) | The worst second's local p98 in `au`: 63, 136, 78 ms | 50, 52, 39 | Yes |

Two comparisons were lost to `84f5fd4` and `f49bd39`, on which a transaction cost 4,000 to 10,000 µs. `c6334ca` and `c49dc7c` are normal. The likely cause is the movement hints
of `9c87cf8`, which `018e0c7` bounded; it was not bisected. No test had noticed.

## What remains

At 15,000 a second, six of the 18 nodes of `0ef55d6` had this profile, scaled to 1,115 µs:

| Part | µs | Budget |
|---|---|---|
| Executing 7.5 reads | 228 | 300 for these three rows |
| `sendto` of 8.5 replies | 127 | |
| Protocol and polling | 135 | |
| The write at its gateway | 93 | 80 |
| Installing, replaying and checkpointing, 18 times | 288 | 365 |
| Logs, links and fsyncs | 137 | 30 |
| Go's scheduler, and the rest | 107 | |

The reply's system call alone takes 15 µs, so a read cannot cost 25 unless everything else takes 10. In the closed-loop benchmark a batch has about ten
reads, and the read index rounds and the scheduler take about two fifths of the CPU. What might close the gap:

- One block of memory for a connection's hot state instead of about ten objects and a stack, and results encoded straight from the row.
- Replies submitted together through `io_uring`.
- Read index requests that travel with the logs' own messages.
- Fewer, busier processes. At 6,000 reads a second each, no node's code or data stays in a core's cache.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Receiving and parsing

A thread wake-up for each request would cost more than a point read. So a busy node reads all its client sockets (`net/netbatch/config.go`)
together, every 2 ms. The delay does not apply to a client that sends its next request at once, as one inside a transaction does.
Sessions are coroutines, which an event loop (`net/eventloop/loop.go`) runs one after another, on the thread that has polled. If one blocks or computes
for more than 1 to 2 ms, or many are ready, the loop adds a worker. A session that resumes prefetches (`net/eventloop/task.go`) its stack and state.

Between two transactions, a connection is a state machine (`frontend/pgwire/staged_read.go`) on the worker's stack. One pass parses and begins the reads of
all ready connections, and a later one writes their responses. A named statement allocates nothing. The coroutine resumes for any other request, and for one above 512 bytes.

pgwire (`frontend/pgwire/pipeline.go`) queues statements until their results are needed, so a whole
transaction usually reaches the gateway at once. The parser lifts literals (`sql/parser/lift.go`)
into arguments, since a literal may be personal. A query that differs from an earlier one only in plain literals
skips the parser (`sql/parser/shape.go`). The canonical text compiles to Go closures, once for each
version of the tables that it uses. Plans do not depend on data, so every replica builds the same one.
