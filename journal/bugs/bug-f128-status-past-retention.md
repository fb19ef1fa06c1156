# F128: `transaction_status` gives no outcome after a cut past retention

- **Found by** the `histories` tester.
- **Symptom:** It failed for a write to `world`, and global writes stayed `pending`.
- **Cause:** Only the submitting region kept the outcome of a record that names no region, and a copy of `world` replaced its replay.
- **Fix:** Every region keeps the outcomes of records that name only `world`, and a new flag in the ID says so. A region that has copied `world` since gives no `aborted`: the first
  version did, which the simulation caught.
  The global half is not a bug: on a real cluster the status became `aborted` after 74 s, as documented. The expected failure had waited only 10 s after the heal.
- **Follow-up:** 55000 was still possible once every region had copied `world` since: seeds 1300902 and 1302742 at the parent of `23b8761`. That commit's lower bound on the copied range missed the records that the start of a round
  discards, and gave a wrong status in seed 1400718 at the parent of `b67e76b`. A checkpoint now stores, for each submitting region, the expiries that each copy has skipped or discarded (state version 3).
  All three seeds pass on those trees with this change (`TestWorldRecordsOutsideTheCopiedRangesKeepTheirStatus`). An abort is still unknown if its expiry lies in such a range in every region.
- **Test:** The simulation no longer excuses a forgotten outcome, so `TestMirrorWithoutAQuorumPastRetentionRecovers` fails without the fix. One write at the start of a cut did not show the bug on real processes.
- **Cost:** About 0.8 µs for each such record on each node, by the earlier `BenchmarkRecord`.
