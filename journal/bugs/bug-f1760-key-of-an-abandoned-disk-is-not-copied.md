# F1760: the key of an abandoned disk left with the last of its holders' disks

- **Status:** Fixed from cluster version 5.
- **Found by** the review of the limits that the documents admit, in [F233](bug-f233-key-of-a-given-up-node.md). It was shown in the package's simulation, not on real processes.
- **Symptom:** `recover` abandoned a disk, and its node started on an empty one. After the five holders had been wiped or moved one by one, nothing could decrypt the old disk, which may have the only copy of acknowledged values.
- **Cause:** A new holder got only the current key, from the owner or from another holder.
- **Fix:** Each holder sends its retained keys to the others every second. A tombstone stays.
- **Rejected:** Copying the keys of all earlier disks. Such a disk has no value of its own, and would keep erased ones readable for good.
- **Cost:** Four small messages a second for each retained key on each holder. The key of an abandoned disk now never leaves, so destroy that disk once it is salvaged.
- **Tests:** `TestKeyOfAnAbandonedDiskOutlastsTheReplacementOfEveryHolder`, `TestVersion4SendsNoRetainedKeyAndStoresNoSilence`.
