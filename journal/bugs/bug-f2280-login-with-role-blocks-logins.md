# F2280: a login with a role delays all other logins

- **Status:** Fixed. It was a regression of the [bounded handshakes](../overload.md), and never released.
- **Found by** a tester who read which calls a handshake makes.
- **Symptom:** Logins with the startup parameter `role` ran one at a time on each two cores, for a read index each. Other logins and cancel requests waited behind them.
- **Cause:** The check of the user parked its task while it loaded the catalog, but that of the role blocked in one of the slots for handshakes.
- **Fix:** Both park.
- **Test:** `TestLoginsAwaitTheCatalogConcurrently`.
