# F1300: missing files at the end of a chain shorten a restore silently

- **Status:** Fixed for the directory of a chain, from cluster version 5. Open for its last increments.
- **Found by** the tester of the fixes to backups.
- **Symptom:** Without the directory `changes-HOME`, a restore returned only the start of the backup, and exited 0.
- **Cause:** The end of a chain is its highest file, so a missing directory looked like a chain without increments.
- **Fix:** Each chain gets an empty marker before the manifest. A chain with neither an increment nor its marker is damaged, so a restore needs `--until`.
- **Open:** A chain without its last increments has exactly the files of one whose writer was lost earlier, which is the state that a restore must accept. A segment without its description proves nothing, since a writer can be lost between the two. A second file for each increment would add a write to each, and a copy that is cut off would lack both.
- **Test:** `TestDamagedIncrementsLeaveOnlyTheEarlierTimes`, and the known issue `F1300`.
