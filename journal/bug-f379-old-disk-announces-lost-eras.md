# F379: after `recover`, a start on an old disk stops its region

- **Found** by the tester of F343's fix.
- **Symptom:** `recover eu,us` lost DDL. eu-a then started on its old disk and exited. eu-b and eu-c gave 55R01, and 57P03 after a restart.
- **Cause:** Before its verification, the node broadcasts the lost eras. The region's log durably enters one that the global log lacks.
- **Open:** Silencing only an unconfirmed mirror of the global log failed. 0905bfa4 also silences an unverified executor, and passed the tester's script once. It has had no fault tests.
- **Test:** the expected failure `startOldDiskWithLostEras`.
