# F400: an unrelated reuse mark keeps an erased value in an adopted backup

- **Found by** the `drills` tester, without any fault.
- **Symptom:** `monday` has Ann. One drill gives her key to Bob and takes `drill1`. A second drill restores `monday`, and `drill1` is deleted. C restores the original cluster's later `tuesday`, the second drill takes `drill2`, and C takes over. `domicile.erase` of Ann gets 55000. `'current'` gets `purged_at`, and `drill2` still restores her name.
- **Cause:** the fix of [F393](bug-f393-reuse-mark-of-adopted-backup.md). The reuse mark in `drill2` concerns `drill1`, but the fallback of `hasLostRestoredHolder` applies it to `tuesday`, whose keys that drill has never read. If `drill2` precedes C's restore, the bug occurs without that fix too.
- **Fix:** no fix was attempted, for lack of time. The fix of F393 stays, because that bug destroyed values.
- **Test:** the expected failure `eraseHolderWithUnrelatedReuseMark`.

## Outcome with format 4

Removed: its trigger needs the backup of a cluster that has not taken over, which is now refused. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
