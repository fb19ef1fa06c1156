# A continuous backup lacks personal values that were replaced while it was behind (open)

- **Found by** design review.
- **Symptom:** a restore to a time in that interval prints a warning, and those values give XX001. The cluster itself loses nothing, and the times after their replacement are whole.
- **Cause:** the change log keeps personal values only in memory, for at most 2 minutes and 128 MiB. After that, or after a restart of all three zones, the archive can read only the values that rows still have.
- **Not fixed:** files of old values on the nodes would need their own purge. A replaced value must leave the nodes within the purge deadline in any case.
- **Test:** none.
