# F004, F005: values that an earlier release has already lost

**Symptom.** The rows that those bugs damaged hold a reference with no value, or an empty one, on some or all replicas. A read restarted until its timeout, and
a transaction got 40001 forever.

**Cause.** The gateway took every missing value for a concurrent erasure.

**Fix.** An erasure always writes a newer version, so a value that the newest version lacks is lost. The gateway then reads it from another zone. If all three
lack it, using it gives XX001 with the table, column and key, or with the name of a personal index. The damaged replica is not rewritten, so a value with one
good copy needs an `UPDATE` that computes it again.

**Tests.** `TestLostPersonalValueComesFromAnotherZoneOrNamesItsRow`.

**Cost.** One more read for each erased value that a snapshot meets.
