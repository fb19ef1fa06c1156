# F1320: some forms of ADD PRIMARY KEY are sent as a truncation and insertions

- **Status:** Fixed from cluster version 5 on, and open for a subscriber with a foreign key. It was the remainder of F858 and F1121.
- **Found by** the author of the fixes of the change feed.
- **Symptom:** A consumer whose publication lacks `truncate` gets each row twice, and one that lacks `insert` loses them. A subscriber with a foreign key to the table stops. The [manual](../../docs/change-feed.md#rewrites) lists the forms.
- **Cause:** The change log has only the insertions into the new relation. It shows neither which rows the transaction itself has changed, nor the earlier home or bucket of a row.
- **Fix:** The slot omits the copied rows, and sends [the list of the statements' changes](bug-f1122-outbox-row-is-never-sent.md). It sends a truncation and insertions only if rows may move to another slot or a copy is pending, and the publication has both operations.
  Without those, the slots wait for each other as after a truncation, and an initial copy that would repeat rows ends with 55000.
- **Second fix:** Without the truncation, a consumer of only some homes or slices kept the rows that had left them, and lacked those that had entered. No message is right: an insertion repeats the row for a consumer of both slots, and a slot cannot know what else its consumer reads.
  So the statement gets 55000 at the first row that changes slots, and names the publication. An error in the slot would have ended it even for an empty table, since it cannot see the rows that leave.
- **Cost:** That refusal also meets a publication whose consumers read all slots, or that has none.
- **Limits:** A subscriber with a foreign key to the table refuses the truncation, with an error that names the key.
- **Test:** `TestSubscriberRepeatsRewritesBesideStatements`, `TestAddedPrimaryKeyNeedsNoTruncation`, `TestAddedPrimaryKeyMovesNoRowToASlotThatCannotSendIt` and `TestAddedPrimaryKeyEndsAnInitialCopyThatCannotTruncate`.

The expected failure `F1320` shows what remains.
