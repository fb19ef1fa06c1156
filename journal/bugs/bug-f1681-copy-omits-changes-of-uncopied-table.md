# F1681: an initial copy drops the updates and deletions of a table that it never copies

- **Status:** Fixed.
- **Found by** the tester of clients and connectors.
- **Symptom:** A table was published without `insert`, beside a publication with `copy_data`. Its changes were not sent until the copy had passed its ID.
- **Cause:** The slot omitted every change above the copied range, also in tables that the copy skips.
- **Fix:** It omits only the changes of copied tables. LSNs count all changes, so they stay the same.
- **Test:** `TestInitialCopyHidesNoChangeOfATableThatItOmits`.
