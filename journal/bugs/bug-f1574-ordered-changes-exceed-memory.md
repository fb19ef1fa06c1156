# F1574: the ordered changes of a large transaction take its gateway past the memory bound

- **Status:** Fixed. It is a regression of F1122, and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** A transaction that needed the order deleted 238 MiB from a published table without a key. With `memory_mib` 1024, its gateway used 1,900 MiB.
- **Cause:** All parts were encoded in growing buffers and copied twice before the first was charged. The dry run also kept the deleted rows during the replay.
- **Fix:** The parts are encoded one at a time in one buffer, with the same bytes, and each is charged before the next. The dry run then releases its list.
  It charges the encoded parts beyond 16 MiB without keeping them, since no write set is that large.
- **Tried:** The new encoding alone reached 1,605 MiB. Releasing the list reached 1,473 and 1,591 MiB, and dropping the parts 1,314 and 1,363 MiB, against the bound of 1,536.
- **Test:** `TestEncodingOrderedChangesAllocatesTheirSizeOnce` and `TestDryRunRetainsNoLargeListOfOrderedChanges`.
