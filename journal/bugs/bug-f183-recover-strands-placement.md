# F183: after `recover` loses a membership change, no later one commits

- **Found by** the `membership` tester.
- **Symptom:** `member replace` repeated "another change came first" without end.
- **Cause:** A spare's file had placement 1, which every node adopted, and the row was back at version 0. The swap needs equal versions.
- **Fix:** The coordinator first raises the row's version with swaps that keep its data. Accepting a lower version in `swap_placement` would change the replay.
- **Test:** `membership.TestChangeCommitsAfterTheRowHasLostVersions`.
