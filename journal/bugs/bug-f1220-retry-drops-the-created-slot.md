# F1220: a second attempt repeats a failed drop, and so drops the slot that the statement has created

- **Status:** Fixed.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** "Drop the slot, ignore `undefined_object`, create it" succeeded and left no slot. In an open block that was a regression of the fix of [F1020](bug-f1020-slot-function-skips-its-own-branch.md).
- **Cause:** A later attempt took the results of successful irreversible calls, but repeated the failed ones.
- **Fix:** It takes their errors too.
- **Test:** `TestTransactionKeepsAndSeesItsOwnSlotChanges`.
