# F1321: a conversion is sent as updates if its transaction uses the table

- **Status:** Fixed from cluster version 5 on. It was the remainder of F1123.
- **Found by** the author of the fixes of the change feed.
- **Symptom:** A subscriber that runs the same conversion afterwards converts the values twice. One that runs it first ends equal.
- **Cause:** The conversion and the transaction's own writes, or a volatile default, were one change of each row.
- **Fix:** A transaction that rewrites a published table writes [the list of its changes](bug-f1122-outbox-row-is-never-sent.md), each with the columns that its statement saw. The slot omits a write that differs from the last sent row only in converted columns, and marks those as unchanged in any other.
- **Cost:** As with PostgreSQL, a subscriber must convert after the statements that precede the conversion, and before those that follow. The homed record of a schema change makes no bounded add to a published table.
- **Test:** `TestSubscriberRepeatsRewritesBesideStatements`.
