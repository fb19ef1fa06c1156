# F1342: the json builders return values that no reader accepts

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to limits.
- **Symptom:** A built `json` with over 1,048,576 values or 1,000 levels was stored, and its readers got XX000 or 54000.
- **Cause:** The builders checked only the size.
- **Fix:** They parse a result of over 1,000 bytes, as the aggregates do.
- **Cost:** One more parse of such a result. A value that is stored already keeps failing.
- **Test:** `TestBuiltJSONHasTheLimitsOfAnInputFromVersion5`.
