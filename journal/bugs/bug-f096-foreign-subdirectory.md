# F096: another cluster's `log/` stopped both intact zones

**Found by** the `known` tester, from a limit in [cluster-id.md](../cluster-id.md).

**Symptom.** One node started with `log/` and `personal-log/` of another cluster. Both other zones declared their data lost, and
`domicile recover` chose the foreign log as the longest.

**Cause.** The cluster ID covered only the root of the data directory. The foreign log held recorded promises of "its" peers with higher
terms, which the intact zones took as evidence of their own loss.

**Fix.** Each of the four subdirectories has a stamp with the cluster ID, which is checked before any of its files is read. The node exits on a
mismatch, so it reaches neither its peers nor `recover`. The record lists every ID that the data directory has had, because an ID changes at the
first start. Subdirectories of earlier releases are stamped once, at the upgrade. Unstamped files that arrive later are refused.

**Tests.** `TestNodeWithASubdirectoryOfAnotherClusterIsRefused`, `TestSubdirectoryIsAcceptedOnlyWithAnIDOfItsDataDirectory`.

**Cost.** Eight more fsyncs at each start of a virtual node. Single foreign files in a stamped subdirectory are not detected.
