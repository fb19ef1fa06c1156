# F821: frequent drops stopped `purged_at` for the whole region

- **Status:** Fixed. F922 is the same bug.
- **Found by** the testers of growth and of histories, with a `TRUNCATE` of an unrelated table every 2 s.
- **Symptom:** No erasure got `purged_at` while the job ran, although the bytes were gone.
- **Cause:** The point advanced only to the newest checkpoint, and only if every relation dropped by then was deleted. Snapshots keep a relation for at least 3 s, so there always was one.
- **Fix:** Each node notes the era of every drop, and whether the relation could hold personal values in the era before. The point advances to just before the first such relation that still has rows. The others never hold it back.
  A drop counts as personal if that era is unknown: after a restart, or beyond 32 catalogs between two checkpoints.
- **Test:** `TestFrequentDropsDoNotStopThePurgePoint`.
