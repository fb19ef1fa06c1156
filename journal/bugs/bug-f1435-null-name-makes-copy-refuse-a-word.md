# F1435: a row without a name discards the evidence of a COPY

- **Status:** Fixed.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A small `COPY` has a name that equals a shared word, and another row's name is NULL or has no letter. It gets 42501.
- **Cause:** A regression from the fix of F939. `isAlwaysPresent` in `recordIndependence` lets one such row discard all evidence.
- **Fix:** Each call that has the personal argument is evidence about its own shared arguments. Evidence across statements still needs that argument in every call.
- **Tests:** `TestRowWithoutANameLeavesTheEvidenceOfOtherRows`.
