# F2060: a salvage exhausts an intact sequence whose column has sparse explicit keys

- **Status:** Fixed. It was a regression of the fixes of F1605 and F2024, which no release has.
- **Found by** the tester of those fixes.
- **Symptom:** With 50,000 random keys, the sequence skipped 93% of its values, and one region got 2200H.
- **Cause:** The search for a gap had no bound, and a region without values meets no key.
- **Fix:** The counter stays if the search takes over half of the remaining values, or more than 8 moves. The report names a key.
- **Test:** `TestSalvageSkipsTheKeysThatALostSetvalMayHaveSkipped`.
