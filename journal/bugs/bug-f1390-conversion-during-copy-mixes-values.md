# F1390: a conversion during an initial copy leaves old and new values

- **Status:** Fixed. It was a regression of the fix of [F1123](bug-f1123-subscriber-converts-twice.md), at cluster version 5 only.
- **Found by** the second tester of the fixes to the change feed.
- **Symptom:** Of a subscriber's 40,000 rows, 8,448 had 12 and the others 1200.
- **Cause:** The slot omitted the conversion of the copied rows, and the later steps read converted ones.
- **Fix:** A slot omits no rewrite during its initial copy. That holds for all of its tables, since a user cannot see which ones it has copied.
- **Cost:** During a copy the subscriber must convert its column first, and the publication needs `update`.
- **Test:** `TestConversionDuringTheInitialCopyUpdatesTheCopiedRows`.
