# F893: a dropped role drops slots, ends sessions and resets sequences from an open block

- **Status:** Fixed.
- **Found by** the tester of privacy.
- **Symptom:** Those calls succeeded after `DROP ROLE`, and no rollback undid them.
- **Cause:** They were authorized by the snapshot's catalog, and act without a record.
- **Fix:** Before a draw, a lock, a `setval` or an irreversible function, the gateway loads the catalog that its region has acknowledged. A dropped role gets 42501. For the last two, the loss of any privilege since the snapshot gives 40001, or 42501 outside a block, so that the rule needs no knowledge of each function's checks.
- **Cost:** A read index for such a call on a snapshot, in every read mode. A region without a quorum cannot signal sessions.
- **Test:** `TestEffectsAndImportsNeedCurrentPrivileges`.
