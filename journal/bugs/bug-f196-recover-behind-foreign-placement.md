# F196: `recover` hangs if only another region knows a placement

- **Found by** the `membership` tester.
- **Symptom:** It waited without end for a mirror to return the lost batches.
- **Cause:** The region refused every connection that showed a newer version of its own placement, and that version was in those batches.
- **Fix:** Only a version with other assignments is refused. The region still adopts none from abroad.
- **Test:** `membership.TestForeignCopyWithoutAMoveIsNotRefused`.
