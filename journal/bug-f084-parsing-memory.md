# F084: parsing is outside the memory budget (open)

- **Found by** the `stress` tester.
- **Symptom:** 32 concurrent `INSERT` statements of 0.7 MB took a gateway with `memory_mib` 1,024 past 2,300 MiB.
- **Cause:** Parsing and compilation take about 200 bytes for each byte of text, and precede `chargeStatement`.
- **Fix:** Not attempted.
- **Test:** the expected failure `F084` in `knownissues`.
