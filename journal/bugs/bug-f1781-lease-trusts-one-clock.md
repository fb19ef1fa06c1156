# F1781: one machine's clock could break the exclusion of an advisory lock

- **Status:** Fixed.
- **Found by** the tester of the documents (J30).
- **Symptom:** Found in the code, and not shown on real processes. A holder whose monotonic clock had stopped, as in a suspended machine, kept working for up to 9 s after its lock had expired. A node with a fast clock expired locks early.
- **Cause:** Both sides measured the lease by their own monotonic clock alone. The holder also ignored a renewal that found its hold gone.
- **Fix:** The lease ends for its holder once either the monotonic clock or the median of the zones' clocks says so, and at a refused renewal. Other nodes expire it only once both do.
- **Limit:** A resumed node has the median again only after its next probes. A statement before those does not notice the expiry, but its record has an outdated expiry too.
- **Cost:** If a region's median steps forward by over 7 s, its holders get 55R01 until their next renewal, which is at most 2 s away.
- **Test:** `TestLeaseEndsForItsHolderByEitherClock`, `TestHoldExpiresOnlyByBothClocks` and `TestRefusedRenewalEndsTheLease`.
