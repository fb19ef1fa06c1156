# F087: a row that a transaction in doubt reads kept all later versions

**Symptom.** A known gap, which the `stress` tester measured: 1,470 MiB with `memory_mib` 256, for a 20 kB row under 60 s of adds.

**Cause.** The cleaner knew only the lowest pin of a key, and moved every version from there.

**Fix.** It drops the versions that no snapshot protects and no pending transaction reads. `foldedTime` records the gap, so that a restarted node answers no
snapshot inside it.

**Tests.** `TestReadersInDoubtKeepOnlyTheVersionsThatTheyRead`.

**Cost.** One pass over the pending transactions when the cleaner moves such a history.
