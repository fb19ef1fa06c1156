# F398: an erasure before the take-over destroys another holder in a child or recreated table

- **Found by** the `drills` tester, without any fault. It occurs with and without the attempt at [F395](bug-f395-current-holder-before-take-over.md).
- **Symptom:** C restores `monday`, which has Ann. A gives her key to Bob and takes `wednesday`. C calls `domicile.erase` for Ann, and then takes over. If the call names a child table, or A has dropped and created the table again, `wednesday` loses Bob's values, and the erasure gets `purged_at` instead of staying pending. After the take-over, the same call gets 55000.
- **Cause:** `markUndecidedErasures` looks for reuse only in the erasure's `roots`. A child table has no lost keys, because they belong to its subject table. A recreated table is not in `roots`, but `ListRoots` matches it by name.
- **Fix:** no fix was attempted, for lack of time.
- **Test:** the expected failures `eraseInRecreatedTableBeforeTakeOver` and `eraseInChildTableBeforeTakeOver`.

## Outcome with format 4

Fixed by [holders](../holder-rows.md): each insertion has an ID, and the key store lists them without reading rows. Test: `TestErasureReachesExactlyItsHolderAcrossATakeOver`.
