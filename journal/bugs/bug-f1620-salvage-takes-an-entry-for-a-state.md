# F1620: a salvage misses an intact value whose entry resembles a checkpoint's state

- **Status:** Fixed.
- **Found by** a rare failure of `TestSalvageCombinesCheckpointsThatAreAllDamaged`.
- **Symptom:** One of 2,999 values was reported as missing, although three zones had it intact. It did not repeat in 24 runs. `domicile recover` reads value files with the same code.
- **Cause:** Without the rows, a slot was taken for the state if it parsed as a list of strings, and its checksum fitted a generation below 2^20. The first depends on the bytes of the transaction's ID, and the second holds for one key in 4,096. Both are equal in all zones. That this caused the test's failure is inferred: the unit test reproduces the effect.
- **Fix:** A slot that fits both forms is indexed under both. Only the values of the state's form count as verified by that checksum.
- **Test:** `TestSalvageFindsAnEntryThatResemblesAState`.
