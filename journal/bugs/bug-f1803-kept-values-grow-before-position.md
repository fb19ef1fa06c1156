# F1803: a bulk update does not count the values that its rows gain before its position

- **Status:** Open.
- **Found by** the review of the documents: [F069](bug-f069-personal-write-unbounded.md) admitted it.
- **Symptom:** Other transactions give the rows of a bulk update large personal values between its dry run and its position. The update then commits with more than 64 MiB of them, which every node of the home holds until a checkpoint.
  The excess is at most what those transactions wrote to these rows meanwhile, or four times that if the update copies it.
- **Cause:** Only the home knows the sizes, and the outcome of a replay must not depend on them.
- **Considered:** [F1800](bug-f1800-personal-value-grows-before-position.md) limits the rows that share one unmeasured value. A limit on the number of such values cannot tell a phone number from a picture. It would have to be about four, so a bulk update of a busy table would never commit.
  Publishing a size class would allow an exact limit, but reveals something of each value abroad.
- **Test:** The expected failure `growValuesUnderBulkUpdate`.
