# F833: a `setval` in the archive hides the higher values before it

- **Status:** Fixed.
- **Found by** the tester of backups.
- **Symptom:** The successor drew the key of a rider whose values the archive had.
- **Cause:** The bounds came only from the last version of each counter and of the catalog. A second `RESTART`, or the drop of a recreated sequence, hid values too.
- **Fix:** `boundReader` takes the bounds before each `setval` and each DDL that follows the restored position, with and without the queued calls. A reset before that position keeps its effect.
- **Cost:** A mistaken `setval` to a high value moves the restored sequence there, even if it was undone, unless it leaves no value ([F1230](bug-f1230-recover-exhausts-restarted-sequence.md)).
- **Test:** `TestRestoreSkipsTheValuesThatALaterResetHides`.
