# F2202: an erasure that names the wrong home looks like one that has erased

- **Status:** Fixed from cluster version 6 on.
- **Found by** a tester who moved riders between homes.
- **Symptom:** `CALL domicile.erase('riders', 'us', 42)` of a rider of eu succeeded, and erased nothing.
- **Fix:** The function `domicile.erase_subject`, which the manual now shows, returns whether the home has the subject's row. The procedure sends a warning if it has none. Both commit in either case.
- **Rejected:**
  - An error if the home has no row. A subject whose rows are deleted must still be erased from the backups, and the rows that record its key expire.
  - An error if another home has the key. Homes may use the same IDs, and an erasure must not wait for another home.
  - A result row from the procedure. Drivers that expect none fail on it.
  - True for a deleted subject that the home remembers. After a move by deletion and insertion, that would hide the wrong home.
- **Test:** `sql/testdata/version5/erasure_of_absent_subject.txt`.
