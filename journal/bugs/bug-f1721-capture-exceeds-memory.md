# F1721: a subject key on a table of over a million rows blocks its erasures

- **Status:** Fixed for the tables that a node can scan while their versions last, which is about a minute.
- **Found by** the review of the manual's admitted limits.
- **Symptom:** After a backup, one row of such a table was deleted or got new values soon after the declaration. The nodes logged `cannot rewrite a backup`, and the erasures stayed pending until it was deleted.
- **Cause:** The copy of the table as of the declaration was in memory, and was given up at 256 MiB.
- **Fix:** It is in a temporary store in the data directory, without a limit. It has only shared fields.
- **Cost:** That disk space, on one node of each zone, until the backups are rewritten.
- **What remains:** A node that restarts loses its copy.
- **Test:** The tests of the re-encryption use that store. On real processes, a table of 280 MB with a deletion just after the declaration left its erasure pending before the fix, and not after it.
