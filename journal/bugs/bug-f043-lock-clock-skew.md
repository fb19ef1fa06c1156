# F043: two sessions held one lock when clocks were 20 s apart

- **Found by:** the `known` tester.
- **Symptom:** A region whose clocks stepped ahead took a lock that was being renewed.
- **Cause:** An acquisition compared its own clock with an expiry from the holder's clock.
- **Fix:** An acquisition expires nothing. Each renewal writes a random ID. A node that stores the row removes a hold once it has seen the same ID for 15 s on its monotonic clock, and only if the ID is still there at the removal's position.
- **Test:** `TestAcquisitionExpiresNoHoldByItsOwnClock`, `TestHoldExpiresOnlyAfterItWasSeenUnrenewedForItsLifetime`.
- **Cost:** Each node scans its lock rows twice a second. A dead holder's lock lasts up to a second longer.
