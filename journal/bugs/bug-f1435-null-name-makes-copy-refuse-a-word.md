# F1435: a row without a name discards the evidence of a COPY

- **Status:** Open. No fix was attempted.
- **Found by** the tester of the later fixes to dumps and the change feed.
- **Symptom:** A small `COPY` has a name that equals a shared word, and another row's name is NULL or has no letter. It gets 42501.
- **Cause:** A regression from the fix of F939. `isAlwaysPresent` in `recordIndependence` lets one such row discard all evidence.
- **Test:** None yet. The tester repeated it on real processes, and its control held.
