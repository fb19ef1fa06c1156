# Roles share idempotency keys (not fixed)

**Found by.** The `histories` tester.

**Symptom.** Two roles used the key `trip-42` for different writes. The second got 23505, which means success, and its row was not
stored.

**Cause.** A claim is the hash of the region and the key, as the manual promises.

**Fix.** None. With keys for each role, a resend through another login, as after a rotation of credentials, would apply twice, and
the claims of earlier releases would have no owner. The server cannot tell that resend from another write, since a resent block
may have other statements. The manual now says not to derive keys from a business ID.

**Test.** The expected failure `F170` in `knownissues`.

**Cost.** None.
