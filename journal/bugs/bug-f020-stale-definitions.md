# F020: COPY, Parse and nextval used definitions older than an acknowledged change

- **Found by:** the `clients` and `sql` testers.
- **Symptom:** At another gateway, `COPY` stored values in the wrong columns, a parameter was rounded to the column's old type, and `nextval` ignored a `setval`.
- **Cause:** The gateway fetched the read index only if compilation failed. A draw read the sequence's global row in the node's own era.
- **Fix:** `prepareCurrent` confirms the era for the description of any write, and of a read in mode `fresh`. A client's draw confirms it too. If the read index is unavailable the statement gets 55R01, not the stale compile error.
- **Test:** `TestLaggingGatewayUsesAcknowledgedDefinitions`.
- **Cost:** One round trip between zones for a Parse, shared with an Execute that arrives with it, and for each statement that draws inside `BEGIN`.
