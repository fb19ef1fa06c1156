# F1032: the console says "none" for a region that it cannot see

- **Status:** Fixed.
- **Found by** the tester of the console.
- **Symptom:** The errors, top statements and contended tables of a cut-off region were "none", while it had 11 errors a second. For all regions, those tables omit silent nodes without a mark.
- **Cause:** `renderRequests` does not tell a missing report from an empty one.
- **Fix:** The three tables say "unknown" if no selected node answers, and otherwise name the silent ones.
- **Test:** `TestTablesOfRequestsNameTheNodesThatTheyLack`.
