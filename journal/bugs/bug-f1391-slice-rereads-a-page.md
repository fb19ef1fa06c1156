# F1391: a sliced slot reads a page again for each small transaction

- **Status:** Fixed. It was a regression of the fix of [F850](bug-f850-key-change-stops-a-subscriber.md), at cluster version 5 only.
- **Found by** the second tester of the fixes to the change feed.
- **Symptom:** A slice sent about 220 transactions a second that each deleted and inserted a row of a table with a unique index.
- **Cause:** To find the index entries of each one, it probed all nodes and read a whole page of the change log.
- **Fix:** The decoder keeps that page, which has the entries of all published unique indexes, for the later transactions that it covers. The stream's messages are the same.
- **Cost:** One more page in memory for each stream.
- **Test:** `TestOnePageServesTheRereadsOfItsTransactions` (removed) counts the reads, and `TestSliceSendsTheReleaseOfAUniqueValueFirst` checks the order.

**Removed tests.** The fix of F1122 removed the rereads. The nearest current test is `TestSliceSendsTheReleaseOfAUniqueValueFirst`. That was judged by subject, without bringing the bug back.
