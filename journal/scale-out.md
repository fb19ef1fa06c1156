# Scaling out

## Problem

The goals were 400,000 transactions and 3,000,000 reads a second on 576 cores, and at most 20% less throughput per core on 288
nodes than on 72. **Both are missed by far.** 576 cores served 22,950 transactions a second with 4% refused, and 144 cores 13,900 with 1%: 59% less for each core.
[The performance page](earlier-figures.md#separate-machines) has the figures and the hardware.

The full rate was not tried, because the small runs rule it out: at the 1,960 µs of the cheapest layout it needs 790 cores
of process time alone, and that layout, with one executor goroutine for a zone, cannot grow.

All figures are single runs with windows of 10 to 25 s, unless a count is given. The build was `35ab39c` with message counters and
environment switches. Its generator had four times the usual local connections, and skipped the scan for other drivers' trips.

## Where the time goes

With 24 nodes on one machine, the CPU followed the number of socket writes, at about 100 µs each with the wake-ups at both ends.
So I counted them, in thousands a second:

| Writes that begin with | 72 nodes, 1,000 tx/s | 72 nodes, 14,000 | 288 nodes, 4,800 | 288 nodes, 23,000 |
|---|---|---|---|---|
| Inputs of the read exchange | 22 | 48 | 225 | 486 |
| Row reads and their replies | 14 | 73 | | 285 |
| Read indexes | 26 | 48 | over 99 | over 144 |
| Slices of batches | 21 | 14 | 192 | 131 |
| Status and purge reports, which are all-to-all | | | | 59 |
| All | 124 | 241 | 814 | 1,294 |
| Cores of the node processes | 34 | 60 | 141 | 192 |
| Cores of their machines, with the network's tunnels | 60 | 95 | 276 | 335 |

A node has 4 peers in its zone in the small cluster, and 19 in the large one. So the same rate for each node fills messages a fifth as
well, and four times the nodes write 5.4 times as often for 1.6 times the work. Inputs are the largest part: 21 messages for a
transaction on 288 nodes, against 4 on 72.

| Share of the profile, in the largest region | 72 nodes | 288 nodes |
|---|---|---|
| Executor (of which SQL replay) | 31% (10%) | 29% (9%) |
| Sessions | 23% | 14% |
| Writing and reading links | 21% | 28% |
| Go's scheduler | 8% | 10% |
| Serving other nodes' reads | 6% | 5% |
| Log server | 4% | 6% |

Replay cost 86 µs for a transaction in a zone of six nodes, against a budget of 23. Each writing node executes the whole
program, each reading node decodes and schedules it, and the profile below that is flat.

No machine was full at the peak: the median was at 60 to 70%. The round trip inside a region rose from 3 ms to between 5 and 12, and the
slowest machines began to refuse work. Every gateway reads from every node of its zone, so the slowest node sets the pace of all. With one
machine that stalled for up to 30 ms at a time, 72 nodes refused 2.3% of 12,000 a second. Without it they refused 0.8% of 14,000.
The runs with 20 ms slices, and their baseline, include that machine. Far beyond the peak, 72 nodes completed 21,800 transactions a second but only 4.6 reads for each.

## Tried

| Change | Result | Kept |
|---|---|---|
| Groups of up to eight gateways get read indexes through one delegate | 36 local nodes: 9,300 requests a second reach the logs instead of 20,400. On 72 nodes the CPU is equal (60 against 61 cores) and an idle read takes 13 ms instead of 9. On 288 nodes, 22,950 a second on 192 cores with 4% refused, against 21,460 on 207 with 11% just after a restart | Above six nodes a zone |
| The mirrors of a partition share a node, and the home log has another | With two regions, no change in writes beyond the noise. Not compared with six, where up to seven logs should share them | Yes |
| No certificate notices in regions above 18 nodes | They were 2% of the writes on 72 nodes, and all come from the leaders. Not measured alone | Yes |
| Foreign slices every 20 ms, so that more inputs share a message | 14,560 against 14,700 a second; inputs took 42,000 writes at 12,000 a second, against 44,000 at 14,700 | No |
| Links flush on a 2 ms grid, and clients' requests gather for 4 ms | 15,250 of 16,000 a second on 61 cores, against 13,890 of 14,000 on 60, with 31% fewer writes. The loads differ because a driver started late, so a gain of up to 10% is possible. It adds up to 2 ms to each hop | No |
| Reads wait for the disk before they take the executor's lock (`35ab39c`) | With data five times `memory_mib`: 2,214, 2,197 and 2,336 a second, against 2,389, 2,122 and 2,454 | No |

## Wrong guesses

- **Fewer writes would free the CPU.** On the VMs a third fewer changed little. A node uses half a core at almost no load, because each wake-up
  of an idle virtual CPU is expensive, which I infer from the scheduler's and the kernel's shares and did not measure directly.
- **A delegate could keep the 15 ms retry.** On a busy machine most rounds then also asked all three zones, the logs got as many
  requests as before, and the median read took 1.3 s. It now gets 100 ms.
- **The log leader or the slicing of batches would saturate first.** The log server is 6% of the profile.
- **The executor's lock limits a node whose data is on disk.** See the table. Those nodes used two of their four cores, as they did
  with all data in memory. I did not find what limits them.
- **`memory_mib` of 320 fits in 480 MiB.** Two of three nodes were killed. They took 450 to 590 MiB with several hundred TLS connections each.
- **More nodes load faster.** 18, 72 and 288 nodes loaded 7,000, 4,000 and 2,000 riders a second. A statement of 250 rows involves most nodes of a
  zone, and each of them executes all of it.

## What would close the gap

1. Few large nodes instead of many small ones. That needs an executor for each core inside one process, with inputs and reads passed through memory.
   Near 15,000 a second, 18 nodes cost half as much as 72, and had less than half their median latency.
2. One node executes and ships the writes, and only the nodes that own a key see a record. That removes most of the 86 µs and the
   all-to-all inputs.
3. A client that sends a read to the owner of its row, or a gateway that forwards a one-partition statement there together with the read index
   request. Ten remote reads for each transaction become at most one hop.
4. Reports that go through one node of each zone. All-to-all they were 5% of the writes on 288 nodes, and they grow with the square.
5. Dormant seals for a home with several partitions. Its logs seal every 5 ms even when idle, so use as few as possible.
6. A real network. A read takes three round trips here, or four with a delegate, so at 3 ms each it cannot meet a limit of 10 ms at any load.
