# F004, F005: values that an earlier release has already lost

**Symptom.** The rows that those bugs damaged hold a reference with no value, or an empty one, on some or all replicas. A read restarted until its timeout, and
a transaction got 40001 forever.

**Cause.** The gateway took every missing value for a concurrent erasure.

**Fix.** An erasure always writes a newer version, so a value that the newest version lacks is lost. The gateway then reads it from another zone. If all three
lack it, using it gives XX001 with the table, column and key, or with the name of a personal index.

**Tests.** `TestLostPersonalValueComesFromAnotherZoneOrNamesItsRow`.

**Cost.** One more read for each erased value that a snapshot meets.

## Other paths took the empty value for the value

**Symptom.** Found by the `erasure` tester, on clusters that `bd2cc5f` had damaged. A copy from another region stored a damaged zone's empty value in every zone.
A backup stored it without a warning. The documented query for lost values failed at the first row. A review of the other readers then showed that:

- A read of a stopped zone failed over to a damaged one, so XX001 told the user to overwrite a value that the stopped zone had.
- A write whose personal section had a copy floor stored `txn.LostValue` for a missing value, since both markers use the zero reference. That zone then never
  asked another.
- `RETURNING` gave 40003, and a restore gave 40001 for an empty value in a unique column.

**Fix.** `recoverValues` is the one search of the other zones, without failover, for reads, copies and exports. A backup fails with the row's XX001 if no zone has
the value. The copy of such a value is lost too. A restore warns of the empty values of older backups. `domicile.resolve` returns NULL for a lost value.

**Tests.** `TestCopiesAndBackupsTakeLostPersonalValuesFromAnotherZone`, `TestVerificationCountsAnEmptyValueAsLost`.

**Cost.** One lost value fails every backup until it is overwritten. A backup also fails if a value that its zone lacks is overwritten before it is fetched.

**Repair of the replicas.** Each node now [copies the values that it lacks](bug-f098-all-checkpoints-corrupt.md), and the receiver of a snapshot keeps its own until the source has done so
(`TestReceiverKeepsTheValuesThatAnEarlierReleaseLostInItsSource`).
