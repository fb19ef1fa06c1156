# F1804: a long cut stops global writes on the majority side

- **Status:** Partly fixed: DDL has a reserve.
- **Found by** the review of the documents: [F085](bug-f085-global-history-unbounded.md) lists it as a cost.
- **Symptom:** After 64 MiB of superseded rows or 15,000 small global writes in one cut, at the smallest memory, DDL and global writes got 53200. That included `REVOKE`.
- **Cause:** The cut-off region's log will be replayed in the eras since the cut, and they are kept in memory.
- **Fix:** A transaction that writes no global table may use a quarter more of the history.
- **Remains:** The writes to tables, and DDL beyond the reserve. A full fix must rebuild old eras from the global log on disk. That has not been attempted.
- **Test:** `TestHistoryOfGlobalTablesIsBoundedDuringACut`, and the expected failure `writeGlobalTableThroughLongCut`.
