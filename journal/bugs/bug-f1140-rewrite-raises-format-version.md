# F1140: a later subject key makes the backup from before an upgrade unreadable for the earlier release

- **Status:** Fixed before any release had it.
- **Found by** the tester of the operator's tools.
- **Symptom:** After the finalization and the declaration of a subject key, the earlier release failed with `manifest.1: the file has format version 5`. That was the only way back.
- **Cause:** The files of a rewrite had the active cluster version.
- **Fix:** They have the version of the manifest that they replace, and at least 4.
- **Test:** `TestRewriteKeepsTheFormatVersionOfItsBackup`.
