# F1320: some forms of ADD PRIMARY KEY are sent as a truncation and insertions

- **Status:** Open. It is the remainder of F858 and F1121.
- **Found by** the author of the fixes of the change feed.
- **Symptom:** A consumer whose publication lacks `truncate` gets each row twice, and one that lacks `insert` loses them. A subscriber with a foreign key to the table stops. The [manual](../../docs/change-feed.md#rewrites) lists the forms.
- **Cause:** The change log has only the insertions into the new relation. It shows neither which rows the transaction itself has changed, nor the earlier home or bucket of a row.
- **Considered:** Sending the truncation despite the publication would empty an archive. Ending the stream with an error would also stop it for an empty table. Neither was built. A fix needs the earlier key of each copied row in the change log.
- **Test:** The expected-failure case F1320.
