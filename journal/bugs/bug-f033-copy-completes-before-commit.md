# A long COPY answered "COPY n", and then 40001

**Found by.** The `concurrency` and `stress` testers.

**Symptom.** An auto-commit `COPY` of over 16,384 rows met a concurrent insert or `CREATE INDEX`. It sent its tag and then 40001,
and stored nothing.

**Cause.** At the pipeline's bound the `COPY` became an interactive transaction. Running the last rows then forgot where the tag
was in the output, so it was not retracted.

**Fix.** A `COPY` that is sent with its whole transaction stays queued, so the gateway retries it like any statement. It is
charged to the session as it arrives. Every implicit commit that fails retracts the last tag, in the extended protocol too.

**Test.** `completion_test.go` in `pgwire`.

**Cost.** The gateway keeps the plain values of all rows until the commit. A constraint violation is reported only after the last
row has arrived.

**Regression.** The `protocol` tester got 53200 for 100,000 rows of 100 NULL columns, which `bd2cc5f` commits. Each row was charged
for the text of the `INSERT` that all rows share, 121 MiB in all. A row is now charged as in a block
(`TestCopyRowsAreNotChargedForTheirSharedText`).

**Memory.** That `COPY` then took 1 GiB with `memory_mib` 512, because each field was kept twice, in 32 bytes. A queued row now stays as
the client wrote it, and is decoded when it is bound, which gave 701 MiB (`TestQueuedCopyRowIsAboutAsLargeAsItsInput`). Each field is parsed two to four times.
