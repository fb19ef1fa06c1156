# F935: rows of home world reach no slot

- **Status:** Fixed from cluster version 5 on.
- **Found by** the tester of the admitted limits.
- **Symptom:** `pg_publication_tables` listed the table, and no slot sent the row.
- **Cause:** A slot followed only the home of its gateway, which is a region.
- **Fix:** The slots of the first region merge the changes of `world` by position, as that region's backups have them. If `world` stalls, the slot stores an interval in which the region's changes go first, so a cut-off region still streams and every gateway assigns the same LSNs.
- **Considered:** An option for a slot of `world` would leave the default incomplete. Sending the rows in every region's slot would repeat them at a subscriber of several. Sending them only at stored steps would put them above `pg_current_wal_lsn()`.
- **Cost:** Those slots lag by the latency of `world`, and their nodes retain its changes. They wait for it during an initial copy of a table with a home column, and at a schema change. They also wait if `world` stalls again within 5 s of a stall's end.
- **Test:** `TestSlotsOfTheFirstRegionHaveTheRowsOfWorld`. `domicile check` compares those rows too.
