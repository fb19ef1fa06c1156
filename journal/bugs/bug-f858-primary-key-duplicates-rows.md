# F858: ADD PRIMARY KEY duplicates the rows at a consumer without truncations

- **Status:** Fixed from cluster version 5 on, except for [F1320](bug-f1320-primary-key-resends-rows.md).
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** The consumer had 200 rows where the table had 100.
- **Cause:** The copy to the new relation was sent as a truncation and insertions, and the publication omitted the former.
- **Fix:** The slot sends neither if the stage only copies the rows within their home, which the pending work of the staged table shows.
- **Test:** `TestSubscriberRepeatsRewritesItself`.
