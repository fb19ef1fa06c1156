# A routine that was replaced as SECURITY DEFINER was open to every role

- **Found by** the `privacy` tester.
- **Symptom:** after any `GRANT` on a routine, its replacement as `SECURITY DEFINER` let a role without grants run it as the superuser.
- **Cause:** the first `GRANT` also stores the default grant to `PUBLIC`, and a replacement kept all grants.
- **Fix:** a routine that becomes a definer loses its grant to `PUBLIC`. Routines that were replaced earlier keep it, since it cannot be told from an intended one.
- **Test:** `TestRoutineThatBecomesADefinerLosesItsPublicGrant`.
- **Cost:** none.
