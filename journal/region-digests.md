# Digests between regions

## Problem

Only the three replicas of a node compared digests. All zones of a region run the same code on the same mirror, so a fault that depends on
the region, such as a result that differs with and without personal values, was invisible. The simulation's planted defect ran to its end unnoticed.

## Choice

Regions may have different numbers of nodes, so only the sums of whole zones compare. Pushing each node's newest sum, as replicas do, gives sums
at different limits, which cannot be added. So one node of each zone asks every node for its sum below one limit, every 2 s. The limit is a
round old, so that far regions have reached it. A lagging region asks with its own old limits, which the others can answer for 256 s.

A region's sum needs two zones, so one faulty node never counts against its region. A region stops only against a majority of all regions,
because stopping cannot be undone and takes its personal values offline. Without a majority nothing shows which side is wrong, and both report it.

## The catalog and the global tables

A sum of writes would have needed a new field in the checkpoint, and upgraded nodes would have started theirs in different eras. Every node holds these rows in memory,
so their digest is a sum over the rows of an era, which loading a checkpoint recomputes. Both comparisons take it as one more home, and one node stands for its zone.

## The rules as built

These are the details at `25b616ad`, which the manual summarizes.

### Diverged replicas

Nodes compare digests of their writes to each home, and of the catalog and the `global` tables. A difference means a bug or faulty hardware. Keep the data directories for analysis.

| The digest of | Differs from | Result |
|---|---|---|
| Two zones of a region | A majority of the regions | Within about 10 s the region's nodes exit with `this region has diverged`. No command repairs it: restore a backup |
| Two zones of a region | Any other region | Nodes and `domicile status` report `the regions have made different writes`, and nodes set `domicile_diverged_homes` |

If no majority of the regions decides a difference, as in a cluster of two, only a home's own region keeps serving it. Within about 10 s, the other regions
refuse its reads and writes with 55R01, in every read mode. No region serves a differing `world` or differing `global` tables. A node's next checkpoint stores the refusal, and it ends only if a
majority confirms the region's digest. Nothing can tell which of two regions is wrong, so restore a backup.

The digests cover writes, not stored rows. A second replica [confirms](read-confirmation.md) the rows behind a write set.
