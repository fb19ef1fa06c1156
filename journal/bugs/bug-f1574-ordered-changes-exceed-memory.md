# F1574: the ordered changes of a large transaction take its gateway past the memory bound

- **Status:** Partly fixed: the peak is now 1,555 MiB, against the bound of 1,536. It is a regression of F1122, and never released.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** A transaction that needed the order deleted 238 MiB from a published table without a key. With `memory_mib` 1024, its gateway used 1,900 MiB.
- **Cause:** All parts were encoded in growing buffers and copied twice before the first was charged. The dry run also kept the deleted rows during the replay.
- **Fix:** The parts are encoded one at a time in one buffer, with the same bytes, and each is charged before the next. The dry run then releases its list.
- **Tried:** The new encoding alone reached 1,605 MiB.
- **Remains:** The gateway holds the encoded list of its dry run while it replays the record, and the deleted rows in the list are not charged.
- **Test:** `TestEncodingOrderedChangesAllocatesTheirSizeOnce`, and the expected failure `deleteLargeTableWithOrderedChanges`, which depends on the timing of the garbage collector.
