# F126: two regions' imports of files with one name could not resume

**Found by** the `clients` tester.

**Symptom.** Both began together, and after an interruption each failed with "the chunk that starts there differs".

**Cause.** The ledger's key has the home, so both could commit. A resume compared the entries of all homes.

**Fix.** Once a chunk of the file has committed, entries in homes that none of its rows has are ignored. A new file with an old name is still refused, and can safely take another.

**Test.** `TestImportIsExactWhenItsFileOrTableChanges`.

**Cost.** None.
