# F324: a loop of erasures took quadratic time

- **Found by** the `compatibility` tester, as a lead. bd2cc5f has it too.
- **Symptom:** 8,000 calls of `domicile.erase` in one `DO` block got 40003 on a loaded machine. 16,000 took 11.1 s, in bd2cc5f as well.
- **Cause:** For each of its spans and keys, a transaction searched the pending span writers of the relation, and visited each of its own spans there.
- **Fix:** The search skips all consecutive spans of a transaction that is too late to matter. 16,000 calls take 2.6 s, and 8,000 take 1.3 s.
- **Test:** `TestSpanWriterSearchVisitsOnlyTheNearestWriterOfItsPartition`.
- **Cost:** None. The spans of an earlier pending transaction are still searched one by one.
