# F1032: the console says "none" for a region that it cannot see

- **Status:** Open.
- **Found by** the tester of the console.
- **Symptom:** The errors, top statements and contended tables of a cut-off region were "none", while it had 11 errors a second. For all regions, those tables omit silent nodes without a mark.
- **Cause:** `renderRequests` does not tell a missing report from an empty one.
- **Possible fix:** Say "unknown" if no node of the selection has answered, and name the silent ones otherwise.
- **Test:** The expected failure `F1032`.
