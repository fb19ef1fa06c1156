# F069: one UPDATE of a personal column exhausted the memory of a region

**Symptom.** Found by the `stress` tester. An `UPDATE` gave 8,000 rows one picture of 500 kB. It was acknowledged, and all three nodes ran out of memory, again
at each restart. F086 is the same with values that the rows already had.

**Cause.** Limits counted a value once, or not at all, while a shard stores it with each version of each row.

**Fix.** The recorder counts the holders of each reference, and a node of the home multiplies them by the sizes before the record reaches its log
(`gateway/value_limit.go`). For a record from abroad that is the node which receives it. It drops the record and tells the gateway why, and the log still proves
the record absent. A size class in the reference would let replay count instead, but would publish the sizes. Backfill steps count personal bytes when they
choose their rows.

A write of at most four rows was not measured. A point read now reports the size of its row's values, and the home's gateway skips the measurement only if those sizes
prove the limit. A gateway abroad knows no sizes, so the other home measures whenever two of its written rows hold stored values. A payment with one row in each home stays unmeasured.

**Regression.** That refused every update of one row with over 64 MiB, which `bd2cc5f` took and no client can divide. `TestRestoreOfARowThatExceedsARecord`
showed it. The stored values of a single row are exempt again.

**Tests.** `TestLimitsOfPersonalValues`.

**Cost.** A write with stored values that has over four such rows, or scans a range, reads them once more. From abroad two such rows in one home suffice. Then its position is 1 ms plus 10 µs for each value later, and it may write
200,000 values. The measurement precedes the position, so values that grow in between are not counted: see [F1800](bug-f1800-personal-value-grows-before-position.md).
