# F086: personal values that a write reads are not counted (open)

- **Found by** the `stress` tester.
- **Symptom:** A node with `memory_mib` 512 reached 2,500 MiB.
- **Cause:** The limit on reads must be the same in every region, and other regions do not know the sizes.
- **Fix:** [F069](bug-f069-personal-write-unbounded.md) counts the values of written rows. Not attempted for rows that are only read by key.
- **Test:** the expected failure `F086` in `knownissues`.
