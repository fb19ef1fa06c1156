# F086: personal values that a write reads stayed in memory

- **Found by** the `stress` tester.
- **Symptom:** A node with `memory_mib` 512 reached 2,500 MiB.
- **Cause:** No limit on reads can count the values, since other regions do not know their sizes. A row that a transaction held was a slice of the version log, and kept its segment with the values. A replay also loaded 1,024 rows before the log could evict any.
- **Fix:** The row and key of an entry with over 1 KiB of values are copied, and a replay yields after 16 MiB of values. With 2,500 values of 1 MB and `memory_mib` 1,024, the peak fell from 5,209 to 918 MiB. [F069](bug-f069-personal-write-unbounded.md) counts the values of written rows.
- **Test:** `TestRowDoesNotRetainLargePersonalValues` and `TestPersonalValuesThatATransactionReadsAreEvictedMeanwhile`.
- **Cost:** One copy for each read of such a row.
