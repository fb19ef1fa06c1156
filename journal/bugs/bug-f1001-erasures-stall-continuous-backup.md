# F1001: a batch of erasures stalls a continuous backup

- **Status:** Fixed.
- **Found by** the tester of erasures.
- **Symptom:** 40,000 erasures held the archive back for 36 s, and 100,000 for minutes. Other riders' values left the nodes meanwhile.
- **Cause:** Each erasure copied its key tree at every level, so its cost grew with all earlier ones. The writer applied every new erasure before it read a change.
- **Fix:** The writer looks the erased ranges up in a map, and removes their keys from one of its 64 trees with each increment. A tree loses any number of ranges in one pass, also in the purge. The writer of home `world` loads no tree.
- **Result:** In one run of 200,000 erasures in 259 s, on a loaded machine, the lag stayed at or below 4 s.
- **Cost:** The keys of an erased subject stay in the writer's memory for up to 64 increments. The trees still take about 3 KB for each erasure, in the key store and in the writer.
- **Tests:** `TestDestroyingManyRangesCopiesTheTreeOnce`, `TestErasureDestroysTheChangeSecretsThatItMeans`.
