# F154: a wrong certificate was refused without a reason

**Found by** the `operations` tester.

**Symptom.** A node on an empty disk with another authority's certificate said only "no answer from" its peers.

**Cause.** The errors of cluster ID calls were dropped.

**Fix.** `/healthz` and the log give the last error of each peer that is not simply down.

**Test.** `TestEmptyDiskNamesARefusedCertificate`.

**Cost.** None.
