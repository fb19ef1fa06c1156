# F393: a take-over ignored the reuse marks of an adopted backup

- **Found by** the `takeovers` tester, without any fault.
- **Symptom:** `monday` lacks Ann, and `tuesday` has her. B restores `monday`, takes over, and gives her key to Bob. C restores `tuesday`, B takes `wednesday`, and C takes over. `domicile.erase` of Ann gets no 55000, and destroys Bob's values in `wednesday`.
- **Cause:** `markAdoptedKeys` recognized another holder only by a deletion or truncation. A restore also tests the backup's reuse marks, with `hasLostRestoredHolder`.
- **Fix:** the take-over makes the same test.
- **Test:** `TestTakeOverReadsTheReuseMarksOfAnAdoptedBackup`.
- **Cost:** such a key now counts as having one more holder, so `'former'` can get a needless 55000.
- **Regression:** the fix caused [F400](bug-f400-unrelated-reuse-mark.md). It stays, because F400 keeps a value, and this bug destroyed one.
- **Comparison:** on 16 seeds of the tester's random histories, the wrong keys fell from 145 to 120. None was worse, and 3 calls got a new, needless 55000.
