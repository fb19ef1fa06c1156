# Footprints from a dry run

## Problem

A record must declare its keys before it is sequenced. The first plan was to derive them from the arguments by static
analysis, and to read rows only where a key depends on one.

## Choice

The gateway always runs the program on local data through a recorder. Static analysis would be a second evaluator of
the whole SQL subset that must agree with the first. The dry run is needed anyway for every program that computes on a
personal value or takes a key from a row. It costs one more execution on top of 18.

| Refinement | Why |
|---|---|
| A local transaction first declares only the path that it took | Declaring every branch made the common case read and reserve rows that it never used |
| A cross-border transaction, and any retry, declares all branches | A wrong guess there costs another wide-area attempt |
| Later retries widen keys to ranges | Otherwise a transaction whose keys depend on a hot row could starve |
| One attempt reads each remote row once | With 2 nodes a zone, each repeated read was a round trip |
| An insert assumes that its key is absent, and does not read it | Replay checks it anyway. With the row cache this cut the load of a 36-node cluster from 84 s for 50,000 riders to 34 s for 30,000 |

## Wrong guess

I expected the dry run's reads to be free because they are local. That holds only with one node a zone. With more,
each row is a round trip inside the zone, one after another, and it doubled the latency of local transactions
(`baseline.md`). Previews now fetch those rows together (`remote-reads.md`).

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Reconnaissance

The gateway first confirms the era (`frontend/gateway/fresh_catalog.go`) with the region's read index. Otherwise a node that lags a migration
would bind a personal value as a shared one, and send it abroad. In a zone of several nodes, that round trip overlaps (`frontend/gateway/era_overlap.go`) the reads of a single statement without session functions.

A scheduler without locks must know a transaction's keys in advance. The gateway finds them by
running it (`frontend/gateway/reconnaissance.go`) on the newest local data, through a
recorder (`base/workspace/recorder.go`) that applies nothing. The result is the *footprint*: the keys and
ranges that it may read, write or add to. Ranges cover inserts, so there are no phantoms.

The footprint is a guess. If execution leaves it (`base/workspace/replay.go`), every replica aborts the
attempt, and the gateway retries (`frontend/gateway/footprint.go`) with all branches of the program, and with more keys:

| Concurrent transactions changed | The retry adds |
|---|---|
| A counter that numbers rows, such as an order ID or `max() + 1` | A *tail* (`base/workspace/counter_spans.go`): the range from the guess to the end of its prefix. Only its last row is an input, so its cost does not grow with the queued writers |
| The outcome of a guard, such as `balance >= 5` | The keys of a run in which every guard holds (`frontend/gateway/lookahead.go`), and its other homes if a row has a pending write |
| The head of a queue | A range of its next rows |
| Other keys | The keys of several consecutive runs (`frontend/gateway/lookahead.go`) of the program, or of a run after each pending writer of a hot row |
| Keys that none of these covers | A reservation (`frontend/reservation`): all gateways delay younger writers of its rows, then of its partitions, then of its tables. So no transaction starves |

The gateway tells these apart by comparing the two guesses (`base/workspace/movement.go`), and remembers (`frontend/gateway/movement_hint.go`) the result for the statement.
From then on, its first attempts always declare the tails. They get the other keys while the statement is contended.
An interactive transaction, or one that computes on personal values, gets no additional runs.

Nothing of a guess reaches the client. The calls of functions such as `nextval`, `set_config` and `pg_advisory_unlock` are buffered (`frontend/gateway/effect_buffer.go`), and dropped
if the replay has not reached them. A record ends with its calls of `setval`. A homed one queues (`sql/sequence_queue.go`) them, and the gateway then writes them to the global log. An error that would refuse the transaction is confirmed (`frontend/gateway/guessed_error.go`) on a snapshot if wrong guesses may have caused it.

An interactive transaction (`frontend/gateway/interactive.go`) is a reconnaissance on a snapshot whose
results the client sees. Its record carries a digest of each result, and commits if replay reproduces them.
