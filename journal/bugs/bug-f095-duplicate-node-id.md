# F095: two regions that added one node ID during a cut never reconnected

**Found by** the `operator` tester.

**Symptom.** After the heal each region refused the placement of the other with "both have id 10", also after `member remove`.

**Cause.** IDs had to be unique in the cluster, but each region assigns them alone.

**Fix.** An ID now identifies a node only within its region. A connection names that region by a virtual node, and TLS checks the certificate of the member so found.
Claiming IDs in the global log was rejected, because a cut-off region must be able to replace a node.

**Test.** `TestRegionsReconnectAfterAddingOneIDDuringACut`.

**Cost.** None.
