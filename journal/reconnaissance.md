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
