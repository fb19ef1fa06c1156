# F941: a cross-border write that counts `pg_stat_activity` sends the whole view abroad

- **Status:** Open.
- **Found by** the tester of admitted limits.
- **Symptom:** Another session's `application_name` was on the link and in the other region's log. By the code, so are all users, client addresses and statement texts.
- **Cause:** `askRegion` stores the whole reply in the record's memo, so that replicas can replay it.
- **Possible fix:** Log only the columns that the plan uses, or give 0A000 in a cross-border write.
- **Test:** The expected failure `F941`.
