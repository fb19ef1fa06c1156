# F061: a subject with over 64 MiB of rows could not be erased

**Symptom.** Found by the `stress` tester. The erasure of 40,000 rows of 2 kB always got 54000.

**Cause.** The rewritten rows counted toward the write limit, with their shared columns.

**Fix.** They no longer do, and the erasure reads them in chunks, holding only rows that have a value. Memory still bounds it, because a checkpoint cannot hold
part of a transaction: above a third of the sessions' budget it gets 53200, and its hint says to null some rows first. Dividing the erasure automatically would
remove that bound, but a failed erasure would then be partly applied.

**Tried and failed.** Without the reservation for the version log, the erasure of 400 MB committed in 8 s at `memory_mib` 512. But the peak memory rose from about 560 MiB to
1,978 MiB on its gateway and 1,490 MiB on the other nodes, so a slightly larger subject would exhaust all three zones, again at each replay. The refusal stays.

**Second attempt** (`ec3c340`). After 53200 the gateway cleared the rows in steps of 4 MiB, and then repeated the erasure. A subject of 250 MB was erased at `memory_mib` 512,
but a concurrent reader saw its first row cleared and its last one not, and a timeout between two steps would leave that state. That replaces a clean refusal by a wrong answer. An atomic erasure of any size needs a
range marker that the shards, checkpoints, copies and backups all apply when they read a row, which was not tried.

**Tests.** `TestErasureIsExemptFromTheWriteLimit`.

**Cost.** Every zone holds a large erasure's rows in memory. The limit of 1,000,000 rows stays.
