# F1591: a mirror that completes no writes stops the archive

- **Status:** Fixed. No release had it.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** While the mirror's bucket held every PUT, the archive on the healthy volume stopped after one increment. It then lacked the values that were overwritten meanwhile.
- **Cause:** The fix of F1300 recorded the chain's end in both copies of the repository between two increments. It ignored the error of that write, but waited for it.
- **Fix:** Each chain and copy has at most one goroutine, which writes the newest number. A stalled copy delays only its own record.
- **Cost:** None.
- **Test:** `TestStalledCopyDelaysOnlyItsOwnChainEnd`.
