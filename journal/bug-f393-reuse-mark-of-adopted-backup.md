# F393: a take-over ignores the reuse marks of an adopted backup (open)

- **Found by** the `takeovers` tester, without any fault.
- **Symptom:** `monday` lacks Ann, and `tuesday` has her. B restores `monday`, takes over, and gives her key to Bob. C restores `tuesday`, B takes `wednesday`, and C takes over. `domicile.erase` of Ann gets no 55000, and destroys Bob's values in `wednesday`.
- **Cause:** `markAdoptedKeys` recognizes another holder only by a deletion or truncation. A restore also tests the backup's reuse marks, with `hasLostRestoredHolder`.
- **Test:** the expected failure `eraseKeyReusedInAdoptedBranch`.
