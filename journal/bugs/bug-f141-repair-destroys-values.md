# F141: repairing one damaged sector in each zone destroyed intact values

**Found by** the `operations` tester.

**Symptom.** Each zone had one damaged sector of `personal/`, each of other rows. One read made eu-a delete its checkpoint to copy eu-b, which met its own
sector and deleted its checkpoint to copy eu-c. No node served, and values that had had two intact copies were in no file.

**Cause.** A receiver deleted its files at the first chunk, before the source had read its own. And the only repair was a whole snapshot.

**Fix.** A corrupt store first looks for damaged slots, and rewrites each with the values of any replica. That needs no common checkpoint, because a
reference never changes its value. If it still needs a snapshot, the source reads all its rows before it sends one.

Receiving into a second directory was rejected, since it needs twice the disk space.

**Tests.** `TestValuesThatAreDamagedInDifferentZonesAreAllRepaired`, `TestCorruptReceiverKeepsItsRowsIfEverySourceIsCorrupt`.

**Cost.** Replacing a corrupt checkpoint takes up to two more passes over the data. Damaged `rows/` in all three zones is [not repaired](bug-f098-all-checkpoints-corrupt.md).

**Truncated files.** The `recovery` tester showed that a short file of values failed the store's open, so the node neither repaired nor supplied values. The file
is now padded with zeros, and the store opens as corrupt (`TestTruncatedValueFileIsRepairedAndSuppliesItsOtherValues`).
