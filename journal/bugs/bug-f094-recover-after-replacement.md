# F094: `recover` could not revive a region whose lost nodes were replacements

**Found by** the `operator` tester.

**Symptom.** Two replacements lost their disks and started empty. `recover` said that they did not answer, and the region stayed down.

**Cause.** Without a cluster ID a node learns no placement, so a replacement took itself for a spare. A spare did not serve `/recovery`, the only way to the
ID. The command also gave up a node that was only starting.

**Fix.** Spares serve `/recovery`. The plan counts a node without an ID as an empty replica of each group that names it as a voter. With
`--accept-data-loss` such nodes first adopt the ID, and the command plans again once they run the current placement. It waits for starting nodes, and
refuses while nodes with two cluster IDs answer.

**Tests.** `TestRecoverRevivesReplacementsThatLostTheirDisks`, `TestPlanRefusesTheLogOfAnotherCluster`.

**Cost.** The JSON of `/recovery` has changed, so the command and the nodes must be of one release.
