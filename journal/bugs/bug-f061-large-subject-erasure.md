# F061: a subject with over 64 MiB of rows could not be erased

**Symptom.** Found by the `stress` tester. The erasure of 40,000 rows of 2 kB always got 54000.

**Cause.** The rewritten rows counted toward the write limit, with their shared columns.

**First fix.** They no longer do, and the erasure reads them in chunks, holding only rows that have a value. Memory still bounds that path, because a checkpoint cannot hold
part of a transaction: above a third of the sessions' budget it gets 53200, and its hint says to null some rows first. Dividing the erasure automatically would
remove that bound, but a failed erasure would then be partly applied.

**Tried and failed.** Without the reservation for the version log, the erasure of 400 MB committed in 8 s at `memory_mib` 512. But the peak memory rose from about 560 MiB to
1,978 MiB on its gateway and 1,490 MiB on the other nodes, so a slightly larger subject would exhaust all three zones, again at each replay. The refusal stays.

**Second attempt** (`ec3c340`). After 53200 the gateway cleared the rows in steps of 4 MiB, and then repeated the erasure. A subject of 250 MB was erased at `memory_mib` 512,
but a concurrent reader saw its first row cleared and its last one not, and a timeout between two steps would leave that state. That replaces a clean refusal by a wrong answer.

**Second fix.** The memory is not for personal values. It is three copies of the rows' shared columns: the write buffer, and the old and new versions in the log. A zone with several
nodes also exchanges the rows as inputs. After 53200 or 54000 the gateway now repeats the transaction with *blind* spans, whose rows are neither inputs nor writes of the program.
On commit each owner starts a *sweep*, a pending transaction at the same position that replaces their references by NULL. It is a span writer, so no reader or later transaction sees a part.
It is idempotent, so checkpoints fall between its slices, and a restart repeats it. The purge point, digests and transfers already waited for pending transactions. An erasure that fits takes the old path.

At `memory_mib` 512, a subject of 1.2 GB was acknowledged after 9 s and readable after 39 s, on an overloaded machine. The peak memory was 770 to 790 MiB, after about 570 for the load. The gateway had
1,444 MiB, since its first dry run fills the sessions' budget. A subject of 1,200,000 small rows took 26 s with two nodes in each zone.

**Third fix.** `SELECT forget(id) FROM people` still got 53200, because the statement's snapshot wraps the store. It now forwards a blind erasure, whose rows nothing reads (`TestFunctionThatAQueryCallsSweepsItsErasure`).

**Fourth fix.** From cluster version 5, so does the undo log of a savepoint or an `EXCEPTION` block. It never has to withdraw the blind span, since a rollback past an erasure is refused (`TestErasureInASubtransactionIsSwept`).

**Remains.** The limits still apply to the rows of a table with a personal unique index, whose entries lie in other buckets, and to a partition that the transaction also reads or writes.
An interactive transaction holds one copy of the rows before `COMMIT`. Each row behind an owner link takes a span in the record.

**Tests.** `TestErasureIsExemptFromTheWriteLimit`, `TestBlindSpanAdmitsNoOtherAccess`, `TestSweepHidesItsRowsAcrossCheckpointsAndRestarts`, `TestBlindErasuresMatchSerialExecution`,
`TestErasureBeyondTheMemoryBudgetIsAtomic`, and the expected failure `F061`.

**Cost.** A footprint's span has a new flag. The subject's swept rows are unavailable until the sweep ends, which is after the acknowledgement.
