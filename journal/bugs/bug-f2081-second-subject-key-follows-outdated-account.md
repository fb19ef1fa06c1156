# F2081: a second subject key binds a backed-up value to a rider who never owned it

- **Status:** Fixed. It came with the fix of F2021, so no release had it.
- **Found by** the second tester of the fixes to backups.
- **Symptom:** An account's key was reused for rider 2, whose card moved there. After both subject keys, the erasure of the account's earlier rider destroyed the card's backed-up token. With an account that the backup lacked, every erasure stayed pending.
- **Cause:** The rewrite followed the new link through the backup's row of that key, although the card was not in it then.
- **Fix:** It follows the copy as of the declaration, if that has the same holder. If the backup gives that holder another owner, the owner is unknown.
- **Tests:** `TestReencryptionIgnoresTheBackedUpRowOfAnEarlierHolderOfAnAddedOwner` and `TestReencryptionFollowsALinkFromAnOwnerThatAnEarlierOneHasAdded`.
