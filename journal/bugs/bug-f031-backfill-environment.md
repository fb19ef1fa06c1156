# Existing rows were filled and validated in UTC and without a role

- **Found by** the `sql` and `concurrency` testers.
- **Symptom:** in a session in Tokyo, a violated `CHECK` on a date was accepted, and a volatile default stored wrong times and an empty `current_user`.
- **Cause:** the steps of a staged change are transactions of the gateway's own sessions. `now()` also differed between steps, and `current_setting` saw no setting.
- **Fix:** a pending expression carries the time, time zone and role of its statement in the catalog. One that needs more of the session is evaluated inside its transaction.
- **Test:** `TestStagedMigrationIsOneTransaction`.
- **Cost:** a new default or `CHECK` with `current_setting` is subject to the limits of one transaction.
