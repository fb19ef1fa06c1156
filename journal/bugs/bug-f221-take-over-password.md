# `restore --take-over` failed with 28P01

- **Found by** the `upgrades` tester.
- **Symptom:** the command exited 1 at its end if the backup had another superuser password.
- **Cause:** the take-over connected again, after the restore had installed the backup's roles.
- **Fix:** it uses the restore's connections.
- **Test:** `TestRestoreTakesOverAlthoughItChangesThePassword`.
- **Cost:** none.
