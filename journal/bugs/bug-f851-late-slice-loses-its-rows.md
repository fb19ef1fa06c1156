# F851: a slice whose slot is created after a truncation loses its rows

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** The truncation of an older slice removed the rows that the new one had copied.
- **Cause:** A slot waited only after a truncation that it had sent itself, and only for slices of the same count.
- **Fix:** From cluster version 5 on, each restart point stores the catalog's next relation ID. A truncated table has a new ID, so any slot can tell whether another has yet to send that truncation. New slots wait too, and for any disjoint slice.
  Waiting until the others have reached the new slot's era was rejected, because one idle slot would then block every new one.
- **Test:** `TestTruncationRemovesNoRowOfAnotherSlot`.
