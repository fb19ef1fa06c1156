# F955: a fast read ignored an empty `search_path`

- **Status:** Fixed.
- **Found by** the tester of clients.
- **Symptom:** A read of one partition returned rows for an unqualified table name, where every other statement gets 42P01.
- **Cause:** A staged read does not pass through `checkSearchPath`.
- **Fix:** No read is staged while the path is empty. Only the gateway is involved, so no cluster version is needed.
- **Cost:** The point reads of such a session take the ordinary path.
- **Test:** `TestNoReadIsStagedWhileSearchPathIsEmpty`.
