# F1264: a table that is published after its truncation does not wait for other slots

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the fixes to the change feed and to triggers.
- **Symptom:** The late truncation of another home's slot removed rows from a subscriber that merges both.
- **Cause:** A slot waited only at a truncation and at its start, and only for the tables that it then published.
- **Fix:** It also waits when a publication gains a truncated table, and when a connection names other publications.
- **Test:** `TestTableThatIsPublishedAfterItsTruncationAwaitsOtherSlots`.
