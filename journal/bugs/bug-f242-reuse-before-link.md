# A later link hid the reuse of a key

- **Found by** the `tombstones` tester.
- **Symptom:** after a reuse, the table's key got a foreign key. An erasure then destroyed the former holder's backed-up values.
- **Cause:** only tables without a link were searched for tombstones.
- **Fix:** an erasure also searches the subject's tables that got their link after their creation.
- **Test:** `TestReuseOfAKeyOutlivesALaterLinkOfItsTable` (removed).
- **Cost:** a key that was deleted before the link needs an answer while its parent has it.

**Removed tests.** Format 4 replaced that mechanism by [holder rows](../erasure-holders.md). The nearest current tests are `TestTableThatBecomesASubjectTableGetsNewHolders` and `TestRandomHistoriesNeitherLoseNorLeakAValue`. That was judged by subject, without bringing the bug back.
