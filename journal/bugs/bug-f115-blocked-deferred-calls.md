# F115: blocked deferred calls delay unrelated ones

- **Found by** the `leads` and `stress` testers.
- **Symptom:** In a cut, a call that takes 0.2 s waited 34 s behind 5,000 calls on a row in doubt. Calls that need a home which is being copied do the same.
- **Cause:** After 55P03 a call sleeps while it holds one of 128 slots, and each pass starts from the oldest entry (`frontend/deferred/queue.go`).
- **Fix:** A call that got 55P03 or 55R01 joins its queue's backlog, which has its own pass and slots. So does one that was 10 s old at a complete pass, which
  needs no memory for each call. A dry run's 55R01 carries its home, and the call moves to that home's queue. Releasing the slot alone would retry every blocked call each second.
- **Tests:** `deferred.TestBlockedCallsDelayNoNewCall`, which fails if no call is in the backlog. The move has the test of advisory locks in `e2e/deferred_lock_test.go`.
- **Cost:** Up to 256 calls run for a queue. Each blocked call still takes a slot of the new calls for its first attempt.
