# F1882: imports get 72000 once a cut is a minute old

- **Status:** Fixed. It was a gap in the fix of F1785.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** After any import had committed in the cut, each later one failed.
- **Cause:** One `stale` statement read the ledger of all homes at the cut-off home's position.
- **Fix:** Each home is read on its own, and only an unreachable one in `stale` mode.
- **Test:** `TestImportNeedsOnlyTheHomesOfItsFile`.
