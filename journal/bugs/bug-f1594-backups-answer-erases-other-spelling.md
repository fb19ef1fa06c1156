# F1594: the answer 'backups:NAME' destroys the values of another spelling of the key

- **Status:** Fixed from cluster version 5.
- **Found by** the tester of the fixes to erasures.
- **Symptom:** A backup had the text keys `'042'` and `'42'`, and a swap made the key `bigint`. The answer `'backups:b'` for `'042'` destroyed the values of both persons.
- **Cause:** `checkSpellings` checked only `'both'`, although this answer also selects several holders without naming them.
- **Fix:** It gets the same 55000, whose hint leads to `'holders:ID,...'`.
- **Cost:** The check reads the cluster's holder rows, so it also refuses if the listed backups have only one of the two holders.
- **Test:** `TestListedBackupsRefuseTwoSpellingsWithHolders`.
