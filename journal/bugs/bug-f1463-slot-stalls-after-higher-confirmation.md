# F1463: in a cut, a slot sends nothing after a confirmation of LSN + 1

- **Status:** Fixed. It was a regression of the fix of [F935](bug-f935-world-rows-reach-no-slot.md), at cluster version 5 only.
- **Found by** the tester of the fixes to the change feed.
- **Symptom:** A consumer that had confirmed the end of a transaction plus one got none of the first region's changes until the heal.
- **Cause:** The slot took any higher LSN as a sign that the consumer had later transactions, and so did not defer `world`.
- **Fix:** It compares the LSN with the lowest one that a later transaction can have.
- **Test:** `TestSlotDefersWorldForAConsumerThatConfirmsOneByteMore`.
