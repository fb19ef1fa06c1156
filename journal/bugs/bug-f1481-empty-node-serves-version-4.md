# F1481: in the upgrade from `74db538`, a node with an empty disk serves at cluster version 4

- **Status:** Fixed.
- **Found by** the tester of the operator's tools.
- **Symptom:** While the finalization waited for another region, that node accepted clients. It stored the result of a built-in function in place of a routine's, and a row that violates the finalized `CHECK`.
- **Cause:** Only a node whose own directory came from such a release refused clients. This was a gap in the fixes of F905 and F938.
- **Fix:** A node that started on an empty disk, in a cluster that no release with a cluster version created, refuses too, until its peers show that `a83b7af` has run.
- **Cost:** In such a cluster at version 4, a replaced node needs one answer from a node that `a83b7af` has run, or from a majority, once ([F1600](bug-f1600-replaced-nodes-refuse-clients-in-a-cut.md)).
- **Test:** `TestUpgradeFromVersion3ServesNoClientAtVersion4`.
