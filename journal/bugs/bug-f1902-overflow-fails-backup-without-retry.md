# F1902: a backup whose replaced values overflow is not started again

- **Status:** Fixed.
- **Found by** the tester of the fixes to limits under load.
- **Symptom:** One update replaced 400 MB of personal values during a backup. It failed, and blamed a drop or a truncation.
- **Cause:** The watcher had discarded its values, and the scan missed one before anything reported the overflow.
- **Fix:** A missing value reports the watcher's overflow first, so the command starts again (F348).
- **Test:** `TestExportBlamesAMissingValueOnTheOverflowOfItsWatcher`.
