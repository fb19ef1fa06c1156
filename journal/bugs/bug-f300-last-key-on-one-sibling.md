# F300: one disk had a value and the last key of its second copy

- **Found by** the model of [key custody](../key-custody.md), which exempted it.
- **Symptom:** A destruction reached four holders. The owner returned, got its key from the fifth, a sibling, and committed with it. If that sibling lost its disk and the owner
  restarted before it reached another holder, the owner deleted the last copy. It was not reproduced on real processes, where the window is a few hundred milliseconds.
- **Cause:** A sibling admitted the owner without knowing whether any other holder still had the key.
- **Fix:** A sibling stores the epoch that it verifies, or whose tombstone it replaces. It admits the owner only after another holder has reported the key at a later epoch,
  for which no tombstone is valid. Requiring that at every start was rejected: a cut-off region with one zone down could not have restarted a node.
- **Tests:** `TestOwnerThatInterruptsADestructionWaitsForASecondHolder`, and the model, which no longer exempts one disk fault (`no-confirmation`).
- **Cost:** An owner that returns during a verification, and reaches only one holder, gives no quorum until it reaches a second. One more field in the key file and in a request.
