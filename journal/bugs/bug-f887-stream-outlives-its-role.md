# F887: a replication stream continues after `DROP ROLE` and `NOREPLICATION`

- **Status:** Fixed.
- **Found by** the tester of privacy and access control.
- **Symptom:** The stream kept delivering rows that were written after the revocation.
- **Cause:** Only the command was authorized.
- **Fix:** The decoder authorizes the role in each later catalog that it enters, so no change after the revocation is sent. The save of each second does so in the current catalog, which also ends a backlog.
- **Test:** `TestStreamEndsAtTheRevocationOfItsRole`.
