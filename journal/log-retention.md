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
