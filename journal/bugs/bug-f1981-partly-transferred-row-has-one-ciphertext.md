# F1981: a former owner's erasure destroys the live values of a partly replaced row in a backup

- **Status:** Open.
- **Found by** the fixer of F1980.
- **Symptom:** A backed-up card has a token and a label. It passes from rider 1 to rider 2 with a new token and the same label, and the subject key is declared. After rider 1's erasure the cluster has the label, and every restore has NULL.
- **Cause:** The first part of a backup has one ciphertext for all values of a row. The old token is rider 1's, so that ciphertext must be bound to rider 1.
- **Not possible in this format:** Binding the row only to rider 2 would keep an erased token. Treating its owner as unknown would keep every erasure of the table pending (F942).
- **A fix needs** several ciphertexts for one row, in the segments, the restore, the audit and each later rewrite. A rewrite keeps the format version of its backup. That was not built.
- **Workaround:** Take a new backup after the declaration, before you erase a former owner.
- **Test:** The expected failure `F1981`.
