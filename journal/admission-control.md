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

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Admission control

Each gateway limits the calls that it runs at once. Nothing is configured, and a healthy node has no limit.

| Step | Rule |
|---|---|
| Signal | Every 20 ms, the higher of the node's scheduling delay and the lag of its executor behind the newest read index of its home. So a slow leader or a slow disk elsewhere is no congestion. The lag is ignored while the home is silent, as in an election |
| Congestion | The mean over 200 ms exceeds 50 ms, or the node has paused its own home's log at a bound on its memory |
| Limit | Set after five congested windows in a row. It falls by an eighth in each congested window, and rises by an eighth in any other in which a call waited. It is never below 64 |
| Refusal | A call above the limit waits up to 50 ms for a slot, then gets 53000. It gets that at once if a quarter as many calls as the limit are waiting |
| Backoff | A node may refuse one call for every 250 µs of CPU time that it uses. After any further refusal, that connection's next call starts 250 to 750 ms later at the earliest, while there is a limit |
| Recovery | The limit is removed after 2 s with no congestion and no waiting call |

A gateway with at most 64 concurrent calls therefore refuses none, however slow the machine or large the
transaction. A transaction opened with `BEGIN` can be refused only at its first statement. The gateway's own
work, such as deferred calls, is never refused. No signal measures another region, and a call gives up its
slot before it waits for one.

Slow compactions reach admission control in the same way. A checkpoint waits for them once 40 earlier checkpoints overlap
in `rows/`. The changed rows then accumulate in memory, until the node pauses its logs.

### Limits

- A refusal costs about 35 µs, so a node cannot answer an unlimited excess and keep its goodput. What exceeds its budget of
  refusals queues in the clients' pools.
- A cluster that is short of CPU time refuses nothing while each node queues work for less than 50 ms. The excess then waits in the clients' pools.
- A gateway refuses nothing because of another node, which it bypasses instead. If all replicas of a row or the log are slow, the calls that wait for
  them are bounded by the 32,768 sessions of a node and by `statement_timeout`.
- Replaying another region's backlog after a heal uses this node's CPU, and can make it congested.
- A local write that was sequenced behind a pending cross-border transaction keeps its slot while it waits.

### Measurements

`domicile bench --riders 20000 --rate N --duration 12s --warmup 6s` against `domicile dev up` on an 8-core EPYC VM, with the nodes
and the generator confined to separate cores. Goodput is transactions and reads a second, for each run.

| Cluster | Capacity, transactions/s | Goodput at 2,000 offered | Offered | Goodput | Unserved calls that got 53000 | Peak memory of a node |
|---|---|---|---|---|---|---|
| Six regions on 4 cores | About 1,200 | 12,099 | 3,600 | 14,587; 9,747; 10,896 | 100%; 60%; 87% | 498 MiB |
| One region on 2 cores | About 1,850 | 16,216; 16,853 | 5,500 | 18,460; 13,756; 13,899 | 93%; 47%; 47% | 312 MiB |

The generator dropped the other unserved calls. Its pool for reads stays full, so those that succeed wait up to 10 s in it.
