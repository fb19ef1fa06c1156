# F1123: a subscriber converts a column twice

- **Status:** Fixed from cluster version 5 on, and its remainder with [F1321](bug-f1321-conversion-with-a-write-is-sent.md).
- **Found by** the tester of clients and connectors.
- **Symptom:** After the same `ALTER COLUMN ... TYPE ... USING amount * 100` in both databases, the subscriber had 120000 instead of 1200.
- **Cause:** The conversion was sent as updates. PostgreSQL sends none.
- **Fix:** The slot omits the changes of a table whose stage only converts columns.
- **Cost:** A consumer that does not run the conversion keeps the earlier values, as with PostgreSQL. No stream suits both kinds of consumer.
- **Test:** `TestSubscriberRepeatsRewritesItself`.
