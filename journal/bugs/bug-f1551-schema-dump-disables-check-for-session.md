# F1551: a dump disabled the check for repeated values for the rest of its session

- **Status:** Fixed, except for insertions that look like those of a dump. The manual says so.
- **Found by** the tester of the fixes to dumps.
- **Symptom:** After `psql -f schema.sql -f seed.sql`, a phone number that the seed repeated in a shared column reached every region. No release has this.
- **Cause:** The fix of F853 took every `INSERT` under a dump's settings for one of its rows, and a dump never resets them.
- **Fix:** The exemption needs a transaction whose only writes of rows are insertions into tables with qualified names.
- **Limit:** The server cannot see the end of a dump. A script of a member of `domicile_disclose` that qualifies its tables, in the same session, is still exempt.
- **Test:** `TestOnlyUnchangedTablesOfADumpSkipTheCheckForRepeatedValues`. The expected failure `F1551` shows what remains.
