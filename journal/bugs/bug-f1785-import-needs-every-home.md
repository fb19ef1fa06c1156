# F1785: an import of local rows could not start during a cut

- **Status:** Fixed.
- **Found by** the tester of the documents (J79).
- **Symptom:** `domicile import` failed with 55R01 while any region was cut off, even if its file had no row there.
- **Cause:** It read its ledger in every home.
- **Fix:** After 55R01 it reads the homes of the file as before, and the others in mode `stale`. Skipping those would miss a committed chunk whose foreign rows have since been removed from the file.
- **Limit:** The first import of a cluster creates the ledger's table, which needs a majority. Whether it then starts during the cut was not tested.
- **Cost:** In a cut, the import starts about 1.5 s later.
- **Test:** `TestImportNeedsOnlyTheHomesOfItsFile`.
