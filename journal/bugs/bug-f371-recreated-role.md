# F371: a new role inherits from a dropped one of its name (partly open)

- **Found by** the `applications` tester.
- **Symptom:** The new role saw the dropped one's deferred calls, with their arguments. A superuser's session that had run `SET ROLE` to the dropped role acted as the new one, and so did its deferred call.
- **Cause:** The view compared names. A principal stores an ID only for its login.
- **Fix:** The view compares that ID.
- **Still open, not attempted:** `SET ROLE` would need an ID too, in the settings and in the stored principal. Its user gains no privilege, because it could choose the new role anyway. The new role sees the calls that such a session deferred.
- **Tests:** `TestSecureCluster/revoke`, and the expected failure `recreateRoleOfSession`.

## Outcome

Fixed. The setting `role` and the encoded principal hold the ID of the role at `SET ROLE`. Statements, deferred calls and the view compare it. A principal that an
earlier release stored has no such ID, and still matches by name. The test is `TestSetRoleDoesNotSelectALaterRoleOfTheSameName`.
