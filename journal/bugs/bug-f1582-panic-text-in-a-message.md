# F1582: the error for `row_to_json(t, true)` had the text of a Go panic

- **Status:** Fixed from cluster version 5, since a routine can store a message. The overload still gets 0A000.
- **Found by** a tester, as a lead.
- **Cause:** The message printed the parameter types, and the one that accepts any type had no name.
- **Fix:** It is `"any"`.
- **Test:** `TestUnimplementedOverloadNamesItsTypesFromVersion5`.
