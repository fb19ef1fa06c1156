# F146: a zone that reboots while another is down stays out (partly fixed)

**Found by** the `operations` tester.

**Symptom.** eu-c had been down for 40 s. eu-a rebooted during a restart of eu-b, a rolling restart of us, or a cut. With two intact zones, eu committed nothing.

**Cause.** The proof needs both holders of the exclusion, which kept it in process memory.

**Fix.** They keep it in their marks, and save a release before they reply. A restarted partner drops an exclusion whose bound it had not synced.

**Remains.** A cut from the witness, and a reboot of a holder. To eu-a and eu-b, that is indistinguishable from this: eu-c returned, the witness released the exclusion, eu-a committed with eu-c,
and eu-a now has an old disk. `TestReleasedExclusionIsNoProof` runs that history, in which resuming would lose a commit. Without releases by the witness, the region would instead stop whenever eu-c returns while eu-b is down.

**Tests.** `TestRebootResumesAlthoughBothHoldersRestart`, the other tests in `exclusion_holder_test.go`, and the expected failure `F146` in `knownissues`.

**Cost.** A write of the mark for each request to hold or release an exclusion.
