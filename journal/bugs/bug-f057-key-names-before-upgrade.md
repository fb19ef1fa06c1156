# Subject keys that were named before the upgrade were ignored

- **Found by** the `operator` tester.
- **Symptom:** erasing the declared subject left its value, and erasing the declared non-subject destroyed another's.
- **Cause:** names are classified by DDL, and `e670546` did not classify them.
- **Fix:** an erasure that such a name would change gets 55000, and renaming the key to itself applies the declaration. The upgrade cannot do that, because a declaration may build an index or fail. In a backup, a key that is named as no subject is not followed.
- **Test:** `TestKeyNamesOfVersion1BlockErasureUntilDeclared`.
- **Cost:** one statement for each such key after the upgrade.
