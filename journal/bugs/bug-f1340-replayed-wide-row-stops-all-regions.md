# F1340: one replayed write of a wide row stops every node

- **Status:** Fixed. Replays are from cluster version 5.
- **Found by** the tester of the fixes to limits.
- **Symptom:** A routine assigned one text of 20 MB to 300 columns. Every node ran out of memory, again after each restart. The keys of `DISTINCT`, `GROUP BY` and `UNION` did the same to a gateway.
- **Cause:** A row or a hash key was charged only after it had been encoded, and one value may be in it many times.
- **Fix:** `Context.CheckBufferSize` tests any such buffer above 64 MiB against the statement's memory: a row before its constraints, and a key after each element.
- **Cost:** Each written row adds up the sizes of its columns. The replay of a record before version 5 stays unbounded, because `a83b7af` may give it another error.
- **Test:** `TestBuffersOfRepeatedValuesAreRefusedEarly`.
