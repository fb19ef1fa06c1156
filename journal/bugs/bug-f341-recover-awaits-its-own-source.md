# F341: `recover eu,us` refused a rebuild whose source needed that command

- **Found by** the `absentees` tester, in the fix of F301.
- **Symptom:** eu needed a rebuild, all nodes lost power, and both regions lost two zones. Every run said that no node had a usable checkpoint, and both regions stayed down.
- **Cause:** The plan demanded a ready and current source before it resumed the logs. A restarted or lagging zone becomes one only afterwards.
- **Fix:** The plan states the loss and resumes the logs, if another region has as many virtual nodes or is recovered too. The command then waits a minute for a source.
  It still refuses first if the log may fork or a node does not answer.
- **Tests:** `TestRecoverRebuildsFromARegionThatItAlsoRevives` and `TestPlanDefersARebuildUntilItsSourceCanCatchUp`.
- **Cost:** If no source appears, the command fails after the logs have resumed.
