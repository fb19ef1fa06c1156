# F017: a resumed import skipped corrected personal values

**Found by** the `known` tester, from an admission in [csv-import.md](../csv-import.md).

**Symptom.** A phone number in a committed chunk was corrected, and the repeated import exited 0 without storing it.

**Cause.** The ledger is stored in every region, so its digests omit personal values.

**Fix.** After the remaining chunks, the import reads the rows of the skipped ones by primary key, and fails with the first line whose personal value differs. It compares
last, so that a row which the application has changed since cannot block the resume. Erased values and deleted rows are not differences.

A digest in a personal column of the ledger was rejected. No erasure of a subject would reach it, and that of a short chunk confirms a guessed value.

A file without the primary key is matched by value with a scan of its home, each stored row once. A row without a match is accepted only if it
can be told to be erased, deleted or changed in its shared values alone. Otherwise the import fails, since it cannot tell a deletion from a correction.

**Test.** `TestImportIsExactWhenItsFileOrTableChanges`.

**Cost.** A resume reads each skipped row that has a personal value, and needs `SELECT` on the table. Without the key it reads the whole home, and
holds a hash of each row.
