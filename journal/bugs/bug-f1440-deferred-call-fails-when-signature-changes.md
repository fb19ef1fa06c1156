# F1440: deferred calls in flight fail for good when their routine's signature changes

- **Status:** Fixed.
- **Found by** the tester of the core.
- **Symptom:** One transaction replaced a routine by one with another parameter type that accepts the same texts. The 13 to 33 calls in flight became `failed` with 42804, although neither definition refuses them.
- **Cause:** An attempt built its statement and parameter types once, and compiled them again in the new era.
- **Fix:** The attempt binds its statement in the era that it was built for. If that binding is outdated, the attempt ends as a conflict, and the next one builds a new statement.
- **Test:** `TestDeferredCallFollowsANewSignatureOfItsRoutine`.
