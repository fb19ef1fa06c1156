# F1410: a small COPY gets 42501 if its last row has a word that is also a name

- **Status:** Fixed.
- **Found by** the tester of the fixes to residency.
- **Symptom:** A valid dump of five rows did not load. It was a regression from the fix of F939.
- **Cause:** The last row of a `COPY` runs as another statement, so the other rows were no evidence of a coincidence.
- **Fix:** Both statements have one hash. A session with the settings of a dump needs no evidence, since all regions of the dump's cluster have stored its shared words. That also covers `--inserts`.
- **Cost:** Outside a dump, a short `VALUES` list with such a coincidence still needs evidence from an earlier run.
- **Test:** `TestWordInTheLastRowOfALoadIsACoincidence`.
