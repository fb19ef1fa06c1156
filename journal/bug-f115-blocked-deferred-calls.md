# F115: blocked deferred calls delay unrelated ones (open)

- **Found by** the `leads` and `stress` testers.
- **Symptom:** In a cut, a call that takes 0.2 s waited 34 s behind 5,000 calls on a row in doubt. Calls that need a home which is being copied do the same.
- **Cause:** After 55P03 a call sleeps while it holds one of 128 slots, and each pass starts from the oldest entry (`frontend/deferred/queue.go`).
- **Fix:** Not attempted.
- **Test:** the expected failure `F115` in `knownissues`.
