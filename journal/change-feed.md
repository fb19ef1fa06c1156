# The change log and replication slots

## Problem

A change feed and a continuous backup need every committed write of a home in position order, without a gap after the loss of a zone. The logs hold programs and aborted records, so only the shards know the rows.

## Decisions

The options were compared by reasoning. Only the chosen ones were built, and their cost has not been measured.

| Question | Chosen | Rejected |
|---|---|---|
| Where changes are stored | Local files on all three replicas, synced before each checkpoint and truncated to it at a restart. Determinism makes them equal | A Raft group would replicate what each zone already computes. The version log keeps only 60 s |
| Personal values | Only in memory, for two minutes | Files would need encryption and a purge |
| Order | Blocks in execution order, sorted by the reader | Sorting first holds everything above a transaction in doubt in memory |
| Merged bounded adds | Each pending add is logged, and its row is computed backwards from the last | Logging merged versions differs between replicas. Not merging is unbounded |
| When nodes record | By era, from a global row | Nodes that poll a homed row start at different positions |
| LSNs | A counter from the slot's restart point that skips ahead to each transaction's time | Times alone repeat within a batch, and can decrease between eras |

## A wrong guess

Replication commands first reached the SQL parser. The staged read path was blamed. The cause was that `normalizeBool` returns "off" with its error, so `replication=database` counted as false.
