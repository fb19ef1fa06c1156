# F007: a node with another layout joined on an empty disk

**Found by** the `operator` tester.

**Symptom.** A node on an empty disk, whose cluster file listed `regions` in another order, reported ready, served one home's rows as
another's, and acknowledged writes that no other node applied. Another `partitions_per_home` or `virtual_nodes_per_zone` gave a crash or a hang.

**Cause.** The layout was compared only with the node's own disk.

**Fix.** The reply to a cluster ID call names the layout. A peer with another one counts for no quorum, and a node exits if a majority has
one other layout. Every other connection carries a hash of the ID and the layout, so a node that already has the ID is refused too.

The layout is not stored with the ID. A record of an earlier release has none, and a first start with a wrong file would have stored the wrong one.

**Tests.** `TestNodeWithAnotherLayoutIsRefused`, `TestConnectionIDDependsOnTheLayout`, and the layout cases of `TestNodesAgreeInAnyOrderOfCalls`.

**Cost.** A change of the peer protocol.
