# F2203: a second subject key gives a backed-up value to a rider who got its account later

- **Status:** Fixed. It was an open lead, from reading the code.
- **Symptom:** A backed-up card passed to a new account of rider 1, and got its subject key. Its token was replaced, the account passed to rider 2, and accounts got their subject key. The backed-up token was bound to rider 2, so the erasure of rider 1 missed it.
- **Cause:** The rewrite trusted the account's row as of the second declaration unless the backup contradicted it, and the backup lacked that account.
- **Fix:** If the backup has no owner for that holder, its row counts only if it was last written before the earlier declarations, at which it had the value. Otherwise the owner is unknown, as in [F2021](bug-f2021-second-subject-key-misses-transferred-card.md).
- **Cost:** Any write of such an account between the two declarations makes the owner of a replaced value unknown, and the erasures stay pending until the backup is deleted. No file has the history of the column.
- **Test:** `TestReencryptionFollowsALinkFromAnOwnerThatAnEarlierOneHasAdded`.
