# F1981: a former owner's erasure destroys the live values of a partly replaced row in a backup

- **Status:** Fixed for the declarations from cluster version 6 on.
- **Found by** the fixer of F1980.
- **Symptom:** A backed-up card has a token and a label. It passes from rider 1 to rider 2 with a new token and the same label, and the subject key is declared. After rider 1's erasure the cluster has the label, and every restore has NULL.
- **Cause:** The first part of a backup has one ciphertext for all values of a row. The old token is rider 1's, so that ciphertext must be bound to rider 1.
- **Not possible in this format:** Binding the row only to rider 2 would keep an erased token. Treating its owner as unknown would keep every erasure of the table pending (F942).
- **Fix:** A row of a segment may have further ciphertexts. The rewrite of a continuous backup groups the values by which captures still have them, finds the owners of each group as before, and writes one ciphertext for each set of owners.
  So the kept label is only rider 2's, and the replaced token remains both riders'. A restore and the audit read each ciphertext.
  If a later rewrite drops an erased one, it leaves an empty one in its place. A restore would otherwise report the missing value as lost.
- **Format:** Only a segment with such a row gets format version 6, even in an earlier backup. An earlier release then refuses that segment.
- **A wrong first try:** The reader accepted further ciphertexts only in a file of version 6. The finder of rows reads a block without the header, so it took the segment for corrupt.
- **Not a bug:** A full backup has only a time at which the card was rider 1's, so it keeps both owners (F1963).
- **Tests:** `TestReencryptionOfAContinuousBackupDividesAPartlyReplacedRow` and `TestFormerOwnerKeepsTheValuesThatTheFirstPartSharesWithALiveRow`.
