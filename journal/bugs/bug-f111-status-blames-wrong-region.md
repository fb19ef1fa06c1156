# F111: `status` blamed the wrong region for a cut, and named no lost quorum

**Found by** the `known` tester, from a limit in the manual.

**Symptom.** With eu cut off, the problems named only us and in. With two zones of us down, none mentioned a quorum.

**Cause.** The problems only repeated the reports of single nodes.

**Fix.** They now start with what follows for whole regions: that the answering one reaches no majority, that another is silent, or that one lacks two replicas of a
virtual node.

**Test.** `TestFirstProblemNamesTheRegionThatIsCutOffOrLacksAQuorum`.

**Cost.** None.
