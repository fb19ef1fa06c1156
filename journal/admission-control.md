# Admission control

## Problem

Nothing refused overload. Only the session limit bounded the calls in flight, and queueing delay grew with them.

## Choice

A limit on concurrent calls that follows queueing delay, with a floor of 64. Considered and not built:

- A probability of refusal that follows delay. It would refuse a lone client on a slow machine, or behind one
  64 MiB transaction, where a refusal shortens nothing.
- The count of pending transactions as a signal. It includes those that wait for another region (I7).

## Measurements

One region on three cores, 30,000 riders, 12 s runs. Other work kept the machine's load average between 75 and
130, and the nodes got between 1.7 and 2.6 of their three cores, so only large differences mean anything.

| Variant | Offered | Transactions/s | Reads/s | Server cores |
|---|---|---|---|---|
| No admission control | 4,500 | 2,225 | 10,935 | 2.44 |
| No admission control | 9,000 | 1,777 | 8,795 | 1.74 |
| Limit, no backoff | 3,000 | 2,403 | 9,863 | 2.35 |
| Limit, no backoff | 9,000 | 745 | 2,584 | 2.39 |
| Limit and backoff | 3,000 | 1,660 | 7,273 | 1.89 |
| Limit and backoff | 4,500 | 2,049 and 2,378 | 7,291 and 7,981 | 1.77 and 2.62 |
| Limit and backoff | 9,000 | 2,783 and 2,705 | 9,830 and 9,045 | 2.16 and 2.58 |

The wrong guess was that a refusal is nearly free. With a 50 ms wait for a slot as the only pacing, 2,826
connections drew 584,300 refusals in one run, and goodput fell to a third. A refusal needs the same system calls
as a small read. So answering all of a threefold excess with 53000 and keeping 80% of the goodput exclude each
other for clients that do not back off. The gateway now enforces the backoff for each connection, and the rest of
the excess queues in the client.

Admission control does not raise goodput here. The generator's pools already bound its concurrency, and without
the limit the cluster completed as many operations for each core or more. What the limit gives is a bound on the
work inside the node, and a clean error.

## A budget of refusals

With a backoff after every refusal, only 3% of the unserved calls got 53000, and the generator dropped the rest. That misses the promise. These runs are on
a quiet 8-core VM, whose speed still varied by 20%. Goodput is thousands of transactions and reads a second. Near saturation it is about 12 for six regions and 16 for one.

| Variant | Six regions, 3,600 offered | Got 53000 | One region | Got 53000 |
|---|---|---|---|---|
| Backoff after every refusal | 12.8, 11.7, 12.3 | 3% | 17.2, 16.2 at 9,000 | 5% |
| Short queue, two refusals without backoff for each finished call | 11.3, 10.5, 15.5 | 90 to 100% | 9.6 at 4,500; 7.3, 9.5 at 9,000 | 100%; 50% |
| Short queue, one such refusal for 250 µs of CPU time (chosen) | 14.6, 9.7, 10.9 | 60 to 100% | 18.5, 13.8, 13.9 at 5,500 | 47 to 93% |

A budget by finished calls is right for six regions, where a call is expensive, and loses 40% or more in one region. CPU time
is the quantity that both compete for, and it needs no knowledge of the host's cores. A target delay of 20 ms changed nothing.
