# F1015: an erasure with an ID of another enum type erases another subject

- **Status:** Fixed, from cluster version 5.
- **Found by** the tester of the remaining promises.
- **Symptom:** The erasure and the export selected the subject whose label had the same position as the ID.
- **Cause:** The conversion of the ID knew only the kinds of the two types, and all enums have one kind.
- **Fix:** An ID is converted by its label, which may be text. An unknown label gets 22P02. The summary of a dropped or backed-up table keeps the labels, so the keys of related tables convert in the same way.
  One that was written before the finalization has none, and still matches by position.
- **Tests:** `TestErasureFindsAnEnumKeyByItsLabel`, `TestErasureFindsTheEnumKeyOfAReplacedTableByItsLabel`.
