# F845: a slot skips commits during a migration that locks another table

- **Status:** Fixed.
- **Found by** the tester of the change feed and other connectors.
- **Symptom:** Writes to a table that a staged change truncates without locking it were never sent. A slot that was created meanwhile never sent the truncation.
- **Cause:** The decoder used the whole catalog of the publication for all eras of the stage, so it dropped the writes to the earlier relation as unknown.
- **Fix:** From cluster version 5 on, only the locked and the new tables follow the outcome, and all others the current catalog. The gate keeps the LSNs equal on gateways of both releases.
  Two neighbors needed more. `TRUNCATE t; INSERT INTO t` locked only the new relation, so both were written at once, and no order of the stream was right: it now locks the earlier one too.
  A slot that starts inside such a stage would lack the rows of its new tables in both the snapshot and the stream, so the creation waits for the stage, as PostgreSQL's waits for open transactions.
- **Cost:** Writers of a table wait during the `COMMIT` of a transaction that truncates and fills it. Creating a slot can wait 30 s and get 55P03.
- **Test:** `TestChangeFeedFollowsStagedChanges`.
