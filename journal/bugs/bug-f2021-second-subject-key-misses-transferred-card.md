# F2021: a second subject key misses a value that the first one gave to a new owner

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to backups.
- **Symptom:** A backed-up card passed to account 1 and got its subject key. Its token was replaced, and accounts got a subject key to riders. The erasure of that account's rider was acknowledged, and a restore returned the token.
- **Cause:** The second rewrite followed the new link only from the account in the backup's column, and any rider counted as the owner.
- **Fix:** It also follows the link from each owner that an earlier rewrite has added, through that owner's row as of the declaration (F2081).
- **Cost:** If that row is gone or has had another owner in the backup, and the cluster no longer has the value, the owner is unknown. The erasures then stay pending until the backup is deleted.
- **Test:** `TestReencryptionFollowsALinkFromAnOwnerThatAnEarlierOneHasAdded`.
