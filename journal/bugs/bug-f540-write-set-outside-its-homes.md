# F540: a write set names a home that does not log it

- **Found by** `domicile check`: all replicas of some buckets stopped with "batch has a duplicate key".
- **Symptom:** A resolved record in one region's log wrote a key of home `world`. Its client got a commit. A node that made a transaction of the record skipped that write, and one that installed it directly put it in the wrong home's version log.
- **Cause:** `Accesses.mergeKey` counted a home as taken only for a new key. A key that an untaken branch had declared first therefore left its home untaken, and a retry's footprint dropped that home. The write set was built on the
  exact accesses, which still had the key.
- **Extent:** No release loses the write. `74db538` has the same flaw, but builds no write set after a read of another home. Verdicts lifted that restriction in `8b4cacc`.
- **Fix:** Every access takes its home. The submitter offers no write set that reads or writes outside the homes of its record. Direct installation skips a key of another home, as a transaction does.
- **Wrong guesses:** A recent change of the version log's dirty test was suspected first, but it can only err in the other direction. The loss was then called released, before a run on that binary kept all 161 rows.
- **Tests:** `TestKeyThatAProbeHasDeclaredStillTakesItsHome`, `TestWriteSetOutsideTheHomesOfItsRecordIsNotOffered` and `TestWriteSetInstallsNoKeyOfAnotherHome`. The simulation had not found it.
