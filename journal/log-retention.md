# Bounding the logs while a node is down

## Problem

A log was truncated only through the lowest checkpoint in its region, so one dead node made every log
grow, and kept erased values in their personal sections.

## Decision

A batch may go once two of the three replicas of every bucket have checkpointed it. After the loss of any
one zone a snapshot then still exists. The limits say how long to wait for the third.

They count from the moment at which the two had checkpointed, by the replica's own clock and byte count.
These were considered and dropped without being built:

| Rule | Fault |
|---|---|
| The age of the batch's seal | A region that catches up after a cut holds only old batches, so the slowest of three healthy nodes would be sent to a snapshot |
| Ignore a node whose report has not changed for the limit | A node that receives a long snapshot is ignored, and the log can pass that snapshot before the node reports it |

For the same reason the byte limit leaves at least 10 s.

## Not done

The bound for a whole region that is cut off came later: see [home-transfer.md](home-transfer.md).

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Retention

A replica drops a batch when all of these hold. Files are deleted at the next segment start, within 10 s.

| Condition | Bound |
|---|---|
| Every node of the region has checkpointed it, or has two replicas in other zones that have, and a limit below has passed since | `log_retention_s` and `log_retention_mib` |
| Every other region has mirrored it and meets the first condition too, or the log has outgrown its bound | `region_retention_mib`. The global log has none |
| In a home's own log, its records have expired, so duplicates can no longer arrive | 10 s |

| Key in the cluster file | Default | Meaning |
|---|---|---|
| `log_retention_s` | 120 | Time since two zones checkpointed the batch |
| `log_retention_mib` | 1024 | Growth of that one log since then. At least 10 s are kept |
| `region_retention_mib` | 8192 | Size of each log, counting 2 KiB extra for each entry. That is 11 hours of an idle log, or 1.5 hours at 1 MB/s |

A node that returns after its batches were dropped takes a snapshot from another zone. Nothing is
dropped while two replicas of the same buckets are down.
In a cluster of one region, a node without a replica of the region's own log keeps up to a million batches for the other nodes of its zone, whatever `log_retention_s` says.

Personal sections go earlier, without waiting for any other region.

A region that returns after its batches were dropped copies the other homes' rows.
For that, each log also keeps the first 10 s of batches that the region lacks, in memory and in one segment on disk.

Retained entries stay on disk. Memory holds 64 bytes for each, so at most 256 MiB a log by default, and the newest 4 MiB of each log, or 16 MiB of a busy one.
