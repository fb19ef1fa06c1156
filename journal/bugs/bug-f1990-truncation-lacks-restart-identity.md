# F1990: a slot sends `TRUNCATE ... RESTART IDENTITY` without that option

- **Status:** Fixed from cluster version 5 on.
- **Found by** the author of the fixes of the change feed, from a tester's lead.
- **Symptom:** The flags of the Truncate message were always 0, so a subscriber kept its sequences.
- **Cause:** A slot infers a truncation from the table's new relation ID, and the catalog had nothing else of the statement.
- **Fix:** The table's definition has the option, beside the layout of [F1685](bug-f1685-changes-before-truncate-are-omitted.md).
- **Limits:** A transaction's truncations share one message, as a subscriber's foreign keys require. It has the option only if all had it.
- **Test:** `TestSlotUsesTheNamesAndPublicationsOfEachStatement`.
