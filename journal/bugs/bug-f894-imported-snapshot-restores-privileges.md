# F894: `SET TRANSACTION SNAPSHOT` restores revoked privileges

- **Status:** Fixed.
- **Found by** the tester of privacy.
- **Symptom:** A role with `REPLICATION` imported an old token, and read a personal value after its `REVOKE`.
- **Cause:** The transaction used only the catalog of that position.
- **Fix:** The first statement gets 42501 if the user, or a role that it could set, has lost any privilege since that catalog. The age of the snapshot therefore no longer matters.
- **Cost:** A role that is no superuser needs a new snapshot after an unrelated `REVOKE`, or the drop of a table that it could use.
- **Test:** `TestEffectsAndImportsNeedCurrentPrivileges`.
