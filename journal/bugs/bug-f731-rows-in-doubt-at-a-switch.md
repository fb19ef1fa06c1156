# F731: the old owner of a bucket keeps the rows that a transaction in doubt declares

- **Status:** Open. It was found by reading the code. The tester of admitted limits then showed it on real processes: 100 s after the erasures, with a deadline of 15 s, the old owners had 9 of 20 names.
- **Trigger:** A region is cut off between the commit of a switch and the end of the earlier era, which is about 2 s, and a cross-border transaction of that era stays in doubt.
- **Effect:** The old owner must execute that transaction at the heal, so it keeps the rows that it declares. It executes no later erasure. A row that the transaction writes cannot be erased meanwhile (F118),
  but one that it only reads can. The old owner then holds that value until the heal, and its purge point stays at the switch, so no later erasure of the region gets its `purged_at`. All its other rows of the home are deleted in time.
- **Rejected:** Making the new owner wait for the rows that are only read. Their readers would block for the length of the cut, against I6.
- **Possible fix:** The old owner drops the values of rows that no pending transaction can copy. The backfill of lost values would have to skip those rows.
- **Test:** The expected failure `F731`.
