# F1430: a conversion at the end of an initial copy is not sent

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A column is converted after a slot has sent the last step of its initial copy, and before the subscriber has applied it. A subscriber that was converted first keeps the old values. Convert only once `copy_pending` is false.
- **Cause:** A regression from the fix of F1123, which that of F1390 left. `isOnlyRewritten` tests `UncopiedFrom`, which is cleared on sending and not on confirmation.
- **Test:** None yet. The tester repeated it on real processes, and its control held.
