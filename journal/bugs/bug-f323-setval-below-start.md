# F323: setval below a sequence's START had no effect in the creating region

- **Found by** the `compatibility` tester. bd2cc5f has it too.
- **Symptom:** With two regions, `nextval` returned 1000 after `CREATE SEQUENCE s START 1000` and `setval('s', 20)`. PostgreSQL returns 21.
- **Cause:** The regions' ranges continued backward from the first value, so the values just before it were the last region's.
- **Fix:** The region that draws the first value owns all earlier ones. Ownership is still a function of the value alone, so regions draw no value twice.
- **Tests:** `m_invoices` and `m_credits` in `difftest`'s `migrations.sql`, `TestRegionsPartitionTheValuesOfASequence`, `TestSequenceOfVersion2KeepsItsRangesUntilARestart`.
- **Cost:** The stored definition has one more optional field. A sequence of an earlier release keeps its ranges until `RESTART`: its counters index them, so new ranges would repeat values.
