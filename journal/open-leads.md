# Open leads

Testers saw or suspected these, and nobody has confirmed or refuted them. None has a script or a test. Confirmed bugs are in the [known issues](../docs/known-issues.md).

| Area | Lead | Evidence |
|---|---|---|
| Backups | If a table's first personal column was lost or abandoned, an erasure with `'current'` is acknowledged, but the archived values stay. The manual says to pass `'both'`, and the error's hint does not | Seen in random histories |
| Backups | A table that was renamed under `bd2cc5f` gave an unrelated table's erasures a false 55000 | Seen once |
| Recovery | DDL after a recovery hides a lost `RESTART` whose only draws were in its own transaction | Seen once |
| Recovery | One lost transaction that restarts a sequence, draws, and restarts it lower leaves that value unskipped | Seen once |
| Recovery | `RecordAttempt` does not raise the epoch of a directory that a recovery has given up. If its gateway dies, a deferred erasure may never settle | Read in the code |
| Recovery | Repeating a lost erasure of 450,000 rows that cannot be swept withheld the region's personal values for over a minute, and bypasses the limit of 53200 | Seen once |
| Salvage | The files of a node that was down for all of `a83b7af`, and caught up before the finalization, may give newer checks `COLLATE "C"` | Read in the code |
| Growth | All three nodes of a set without buckets may miss a round of a copy of homes, and have no source for a snapshot | Three attempts did not show it |
| Memory | On saturated cores, a node used 1.2 GB with `memory_mib` 512, of which 390 MB were in `transport.readPart` | Seen once |
| Sessions | After a deferred violation in a pipeline, `CLOSE` leaves a held cursor open. PostgreSQL closes it | One of 1,118 sequences |
| Sessions | A read-only block got 40001 from DDL, and ran `ROLLBACK TO`. Its final token then covered two rows that it had not read | Seen once |
| Change feed | A conversion and a drop of one column in one migration send an update of every row. A table that one transaction creates and empties sends nothing | Seen |
| Change feed | The slot of a synchronization stays `lost`, and raises that alert, if its gateway dies within 2 s of dropping it | Seen |

Nobody has tried an interrupted take-over, a restore during a rewrite, an import under faults, `recover` during a staged migration, or Debezium.
