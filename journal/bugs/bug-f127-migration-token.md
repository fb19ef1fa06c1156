# After a cut, a migration waited 50 s and got too high a token

- **Found by** the `leads` tester.
- **Symptom:** a cut fell between a migration's rows and its publication. Another node published it, but the client waited, and its token sorted above later writes.
- **Cause:** the gateway waited for its lost record for the lifetime of a submission, and then took the newest era as the token.
- **Fix:** each attempt to publish has 3 s. The gateway then looks for the first era without the stage, and returns the position of that change of the catalog once its region has entered the era. If the node has dropped that era, the token is that of the last DDL up to its oldest one.
- **Test:** `TestPublicationByAnotherNodeGivesItsPosition`.
- **Cost:** none.
