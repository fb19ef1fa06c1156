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
