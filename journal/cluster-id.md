# Cluster ID

## Problem

A node checked only its name and the layout against its disk, and two clusters from one cluster file share both. With eu-a-1 on its
disk of an earlier cluster, whose terms were higher, the other five nodes of two regions elected it and stopped with "the log has
forked" within a second.

## Options

None of the rejected options was built.

| Option | Why not |
|---|---|
| An ID in the cluster file | The two clusters have the same file |
| An ID that the global log commits | Raft has to run before the ID exists, and Raft is where a foreign disk does its damage |
| At the upgrade, a disk without an ID takes that of its peers | So does a foreign disk from before the upgrade |
| Each node may present a disk without an ID only once | A foreign disk that is present at the upgrade, or stands in for a node that was down, still gets in |
| The hash of the first global batch | The global log is truncated, so no disk keeps it |

## Choice

The ID is agreed outside the logs, by calls between processes, and every other connection needs equal IDs.

**A new cluster.** An empty disk stores a random provisional ID. The first node creates the cluster's ID once all initial nodes answer
as empty, and lists their provisional IDs with it. That list tells "one node has just created the ID" from "one node has a foreign disk", which
otherwise look the same to the empty nodes, and it survives a crash between the creation and the adoptions.

**A wiped disk** adopts the ID of a majority of the cluster file. A cut-off region must still rebuild a node, and replaced nodes stay in the
file, so two zones of the own region suffice if no node has contradicted them within 500 ms. A single remaining zone cannot be told from a
foreign disk, so its ID is adopted only with `domicile recover`.

**A disk from before IDs** proves its cluster by fingerprints: era starts, every 32nd batch hash at both ends of each log, and the
positions of the first 16 rows of each relation. Each disk creates an ID, and two with a common fingerprint take the lower ID and the union of the
fingerprints. That converges in any order and needs no quorum, so an upgrade works with nodes down. IDs start with the time, so a late node adopts
and does not renumber the others. The global log alone would not do: in zones of several nodes most have no replica of it, and
a node that was down past the retention overlaps with no log.

**Refusal** needs no vote, since it is only a closed connection. A node exits only if a majority has one other ID, so a foreign
minority cannot stop a healthy node.

## Measurements

Two regions with two nodes a zone, written by the release without IDs and killed. One zone had been down for 170 s and two DDL statements.
All 12 nodes were ready with one ID 2.1 s after the start, each after at most four adoptions. The record had 21 KB. A disk of an earlier
cluster of that release was then refused. One run.

## Limits

- A node that was down past the retention before the upgrade, and whose sampled rows have all changed since, is refused until it is wiped.
  It needed a snapshot anyway.
- A foreign `log/` is [detected by its stamp](bugs/bug-f096-foreign-subdirectory.md), but not if it was copied in before the upgrade that added stamps.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### The disk of another cluster

Each cluster has its own ID, even if it shares a cluster file with an earlier one. A node keeps the ID in `cluster-id` and
`cluster-id.copy` in its data directory, and refuses peer connections that carry another. Copy or delete a data directory only as a whole.

| The data directory | The node |
|---|---|
| Is empty, as on all other nodes | Gets a new ID from the first node of the cluster file |
| Is empty | Adopts the ID of a majority of the nodes, or that of two zones of its region if no node answers with another. If fewer disks remain, `domicile recover` gives it theirs |
| Has another ID than a majority of the nodes | Exits with `the data directory belongs to another cluster`. Start it on its own directory, or on an empty one |
| Has a `log/`, `personal-log/`, `rows/` or `personal/` whose file `CLUSTER-ID` is missing or has another ID | Exits with the same error, before it reads that subdirectory. The first start after an upgrade writes the missing files |
| Was written by a release without cluster IDs | Gets one ID with all nodes that have a log batch or a row version in common with it. If there is none, it counts as another cluster's |

A node without an ID, or with one that no peer has, serves no client, and `/healthz` says why. Every 10 s each node logs the peers
whose IDs differ from its own.
