# F1885: the check for repeated values misses a member of a stored personal document

- **Status:** Open. It is what remains of F1467.
- **Found by** the tester of the fixes to the gateway.
- **Symptom:** A block read a `personal.jsonb` column, or a built document that was cast to `text`, and stored one of its members in a shared column. It committed.
- **Cause:** Only strings that equal a resolved personal string are remembered.
- **Considered:** Taking every member of a stored document would refuse blocks that work today, if the document also has a shared value such as a trip's UUID.
- **Test:** The expected failure `F1885`.
