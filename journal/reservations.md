# Reservations for starving transactions

## Problem

Twenty inserts a second starved an `UPDATE` of 100,000 rows. Each attempt takes longer than the time between two inserts, so replay always
met a row that the dry run had not. With 5,000 rows, two indexes and one inserting client, it took 45 stale guesses at one node a zone and 22 at three.

## Options

| Option | Verdict |
|---|---|
| Make the scanned range writable | Covers neither index entries nor rows that an index names |
| Widen to whole relations sooner | My first plan. It fails above 1,000,000 rows, may not cross partitions across borders, and cannot supply a personal computation on a new row. It also made the auction collapse (`application-tails.md`) |
| The log's leader delays conflicting records | They would be submitted already, so a timeout would give 40003. Fragments have fixed positions |
| The gateways delay conflicting transactions | Chosen. Nothing is submitted, so they can be canceled, and the logs and replay do not change |

A reservation is a message to all gateways, renewed every 250 ms under a lease of 1 s. Only younger transactions wait, so there is no deadlock.
The scope grows from keys to partitions to relations, two attempts each. With whole relations reserved, no younger transaction can move a key. So unless messages are
lost or older transactions intervene, a statement takes at most 11 attempts, and one over 4,096 rows at most 7. Ranges over many partitions remain as a fallback from the 12th stale guess.

My first version sent one message with a duration of up to 30 s. A gateway that failed would have blocked writers for that long.

## Measurements

`BenchmarkUpdateDuringInserts`, one run each, on a shared machine with a load average of 100 or more. Only the attempts mean anything.
The old build had a timeout of 20 s.

| `UPDATE` of 100,000 rows | Before, 1 and 3 nodes a zone | After |
|---|---|---|
| No index | 3 and 3 attempts | 3 and 2 |
| Through an index, changing another | Timeout in attempt 4 and 2 | 2 and 2, in 11 and 22 s |
| With a personal computation | Timeout in attempt 11 and 10 | 3 and 2, in 4 and 3 s |

Reserving early does not suit hot rows, since all writers of the row then wait for a wide-area attempt. The auction's local p99, one run each, was 399 ms
with a reservation after five stale guesses, 433 after two, and 3,258 after one.

## The cost of one attempt

One attempt of the indexed `UPDATE` took 3.4 s at one node a zone and 5.6 to 15 s at three, on the loaded machine. About half of that was the
dry run's round trips, one for each 64 rows that an index names. After 1,024 small rows it now fetches 1,024 at a time. On three nodes, with builds in turn, that
gave 2.9, 3.2, 4.7, 4.2, 2.3 and 2.9 s against 5.2, 4.6, 5.4, 4.7, 4.7 and 3.8. On a loaded machine, two or three such attempts can still exceed the default `statement_timeout`.
