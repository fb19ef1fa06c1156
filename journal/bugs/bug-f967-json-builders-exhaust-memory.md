# F967: the JSON builders allocate all members before they check the size

- **Status:** Fixed.
- **Found by** the stress tester.
- **Symptom:** `row_to_json` of 1,000 columns of 20 MB took gigabytes before its 54000.
- **Cause:** The row constructor and the builders checked only their finished results.
- **Fix:** The constructor adds up its fields first. The builders keep running totals of bytes and nodes, and `jsonb_build_object` converts only the last value of a key. The same calls fail as before, so it needs no gate.
- **Test:** `TestBuildersFailBeforeTheyHoldAllMembers`.
