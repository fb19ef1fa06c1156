# F1392: a conversion is sent as updates if its transaction alters the table again

- **Status:** Open, as a further form of [F1321](bug-f1321-conversion-with-a-write-is-sent.md). No fix was attempted. The [manual](../../docs/change-feed.md#uses-of-a-table) lists the forms.
- **Found by** the second tester of the fixes to the change feed.
- **Symptom:** After two conversions in one transaction, or one and `DROP COLUMN`, a subscriber that repeated them had 120000 instead of 1200. A rename of the converted column and a use of a referenced table have the same effect, and `ADD PRIMARY KEY` has similar forms.
- **Likely cause:** The rewrite is completed within the transaction, so the stage has no pending work from which `isOnlyRewritten` could tell that no statement has written rows.
- **A fix needs:** A stage that records which tables its statements write.
- **Test:** The expected-failure case F1392.
