# Another role's idempotency key reported success

**Found by.** The `histories` tester.

**Symptom.** Two roles used the key `trip-42` for different writes. The second got 23505 on `domicile.idempotency_key`, which means
success, and its row was not stored.

**Cause.** A claim did not record who made it.

**Fix.** It holds a hash of `current_user` at the first write. Another role still gets 23505 and changes nothing, as the interface
requires, but on the constraint `domicile.key_owner`. Separate keys for each role were rejected: a resend through another login would
apply twice. Claims of earlier releases belong to all roles until they expire.

**Test.** `TestKeyOfAnotherRoleReportsNoSuccess` in `e2e`, and `TestClaimOfAnEarlierReleaseBelongsToAllRoles` in `sql`.

**Cost.** About 13 bytes a claim. A resend by another role must recognize the new constraint.
