# F084: parsing was outside the memory budget

- **Found by** the `stress` tester.
- **Symptom:** 32 concurrent `INSERT` statements of 0.7 MB took a gateway with `memory_mib` 1,024 past 2,300 MiB.
- **Cause:** Parsing and compilation take about 200 bytes for each byte of text, and precede `chargeStatement`.
- **Fix:** A connection reserves 400 bytes for each token before it parses a text that needs over 8 MiB. Tokens inside strings do not count, so a large JSON literal still fits. The statements above 4 KiB that a block has run stay charged until it ends, and one with many literals drops its syntax tree. The gateway of that load now peaks at 639 MiB.
- **Replicas:** They compiled any number of logged statements at once, and cannot refuse one. The large compilations now wait until they fit 128 MiB together, and a larger one runs alone. A node that caught up with 12 different statements of 80,000 tokens peaked at 453 MiB instead of 860 MiB, and was ready after 5 s instead of 3 s (one run each, on a busy machine).
- **Test:** `parse_memory_test.go` in `pgwire` and in `parser`, and `TestOnlyLargeCompilationsOfAReplayWaitForMemory`.
- **Cost:** With the smallest budget, a query string of over about 1,200,000 tokens gets 53200. A replica's compilation is still outside the budget: charging it would give 53200 to the sessions of every region for one client's statement.
- **Expected failure:** `F084` sends 90,000 rows of literals. A replica with `memory_mib` 256 peaks at 330 to 400 MiB. With 512, it peaked at 465 MiB, and at 96 MiB for the same rows from `generate_series`.
