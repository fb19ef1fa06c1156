# F941: a cross-border write that counts `pg_stat_activity` sends the whole view abroad

- **Status:** Fixed.
- **Found by** the tester of admitted limits.
- **Symptom:** Another session's `application_name` was on the link and in the other region's log. By the code, so are all users, client addresses and statement texts.
- **Cause:** `askRegion` stores the whole reply in the record's memo, so that replicas can replay it.
- **Fix:** Before the reply enters the memo, the gateway clears each field that the scan does not read, or that the reader may not see. A role that only decides the visibility becomes the reader's own name or none. Every build derives the same used columns from such a reply, so this needs no gate. It also covers `pg_stat_statements`.
- **What remains:** A column that the statement reads is logged for all rows, as the manual says. So are the number of rows, and all timings of a statement if one is read.
- **Tests:** `TestWriteLogsOnlyTheStatisticsThatItReads`.
