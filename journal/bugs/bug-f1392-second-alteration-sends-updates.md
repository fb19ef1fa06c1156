# F1392: a conversion is sent as updates if its transaction alters the table again

- **Status:** Fixed from cluster version 5 on, with [F1321](bug-f1321-conversion-with-a-write-is-sent.md).
- **Found by** the second tester of the fixes to the change feed.
- **Symptom:** After two conversions in one transaction, or one and `DROP COLUMN`, a subscriber that repeated them had 120000 instead of 1200. A rename of the converted column and a use of a referenced table have the same effect, and `ADD PRIMARY KEY` has similar forms.
- **Cause:** The rewrite is completed within the transaction, and the slot recognized one only by the pending work of the stage.
- **Fix:** The slot compares the fields of the columns before and after the stage.
- **Test:** `TestSubscriberRepeatsRewritesBesideStatements`.
